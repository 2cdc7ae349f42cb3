# An SOS's position had a false age

**Partly fixed.** I1138. Wrong answer. Found by an outside test.

## How it showed

The caller's clock was three hours slow, and a new position was given as 10,801 s old.

## Cause

The age was the reader's clock less the caller's.

## Fix

With each position the caller's node tells its clock to up to 32 members in reach, who then count by that. It costs a datagram each.
Others, and a reader who has restarted since, still can't tell a slow clock from slow mail. To go by the time of arrival would call a day-old position new, which is the worse error.

## Test

`sos_callers::a_position_has_its_true_age_though_its_callers_clock_is_wrong`, the known issue beside it, and the case `sos/position_has_a_false_age`.
