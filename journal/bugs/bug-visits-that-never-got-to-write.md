# Visits stalled on jitter, or were too short to write

**Fixed.** Q2, Q3. Stuck. Found by an outside test of the core.

## How it showed

With delays of 15 to 40 ms, a minute brought about half of 250 bundles. A sleeper in 20 groups, awake for 4 s at a time on a slow link, never left its urgent message.

## Cause

A link drops a frame while a long one on the same subject is unacknowledged, and all of a carrier's answers had one subject. Each wake began the visit anew, and that read for every group before it wrote for any.

## Fix

Requests are odd and even by turns, and so are their subjects. The whole ID would let a stranger queue any number of answers.

## What failed for Q3

After a visit that did not finish reading, groups with unsaved messages were each read and written for first. That handed in mail before a revocation in another group's had been read, and [used up the wait for the box](bug-early-writes-used-up-the-wait-for-the-box.md). It was taken back.

To go on reading where the last wake stopped would miss what has come since.

## Fix of Q3

[One request lists all labels](bug-early-writes-used-up-the-wait-for-the-box.md#the-second-fix), so a quiet box is read in two round trips. Groups with unsaved messages are written for first, and then those that have waited longest.

## Tests

Q2: `wakes::a_request_that_overtakes_the_acknowledgement_of_the_last_answer_stalls_no_visit`, and the case `mail/jitter_stalls_a_visit`.
Q3: `wakes::a_message_is_left_though_no_wake_is_long_enough_to_read_for_every_group`, and the case `mail/sleeper_never_gets_to_write`.
