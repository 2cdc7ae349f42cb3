# A tampered leaver can be heard unmarked once more

**Partly fixed.** I630. Wrong answer, with tampering. It is the price of [cuts](../cuts.md), and 0.3.0 had it only where no other reader was left, or for ten minutes after another had gone.

## How it shows

A changed program leaves, and names as its last message a number that it has yet to use. Later it writes all messages up to that one. They count for everyone. Any after those are marked.

With two keys it needs no such care: one extends the other's cut to numbers that are unused, and both leave. In 0.3.0 a former member's word had stopped counting, which was the cause of I77.

## Cause

An honest leaver's last messages may come long after the leave (I571, I6), and these are the same bytes.

## Fix

A leave has [hashes of its author's messages](../cuts.md#a-leave-is-bound-to-its-messages), and a reader goes by those alone. The form with two keys is a limit: two who lie together.

## Tests

`removed::a_leaver_cannot_write_later_under_the_last_numbers_that_it_has_named`, and for honest leavers `cuts::a_reader_who_joined_in_the_middle_of_a_leavers_run_marks_none_of_it`.
