# A deleted message that was ahead came back

**Fixed.** I402. Wrong answer. Found by an outside test of fixes. [The fix of I301](bug-what-came-while-a-group-was-hidden-was-never-shown.md) had caused it.

## How it showed

Dee was shown an urgent order ahead of a backlog, left, and deleted the group. The backlog came while that was hidden. After a new invitation she was shown the order again, and it rang.

## Cause

The deletion noted only how far each run had had its turn. What had been offered ahead lies beyond that, and so passed for unseen.

## Fix

The deletion also notes the counts that are ahead.

## Cost

One row for each run that has any.

## Test

`ahead::a_message_that_was_deleted_while_it_was_ahead_is_not_shown_after_a_new_invitation`.
