# ATAK shows a member who is off as fresh

**Fixed.** F2. Wrong answer. Found by an outside test of outside formats.

ATAK greys a unit 1.5 times `stale - start` after the event arrives. The feed repeated a member every 300 s with 600 s between the two, so one who was off never went grey.

Now `start` is when the event is sent, so the two differ by the time that is left, and a member with none is not repeated. A new reader gets that one once, good for a second. The cost: only the remarks have the position's time. The rule is from ATAK's source; ATAK was not run.

Tests: `a_member_is_good_only_for_the_time_that_is_left` in `cli/atak/feed.rs`, and the case `atak/atak_off_member_stays_fresh`.
