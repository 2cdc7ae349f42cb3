# At 1,000 groups a node silently took no more

**Fixed.** Loss. found by a stress test.

Someone has left 1,000 groups, and a colleague's invitation and urgent order never come. A base that has founded 1,040 gets 1,000 back after a wipe. Nothing warns.

## Cause

The bound is there against those who put a node in groups, but it counted the user's own too.

## Fix

It counts only the groups that the user has never touched and did not found. At the bound, or when their room is full, `/v1/warnings`, `doctor` and the app say so, and the rest come as soon as some are accepted.

## Test

`many_groups::a_thousand_groups_that_were_left_keep_out_no_invitation` and the two beside it.
