# A join was called applied once its inviter was let in again

**Fixed.** I943. Wrong answer. Found by [the checked record](../checked-record.md#the-script-of-i943).

## How it showed

Both sides of a split had removed an inviter and a guest, and one side had added both again. The guest's join was refused at the heal. A tap then let the inviter in, and the join was called applied, with its guest still out.

## Cause

A join whose guest an unseen removal keeps out was refused only while its author did not stand under the same join. After that it passed for one whose seat had been given, and had ended since.

## Fix

Such a join stays refused while that removal keeps its guest out. It does not wait for a tap, since a node that has lost its seat asks for nothing again.

## Tests

The script showed it in 2 of 3 runs before, and in none of 8 after. `waiting::a_tap_for_its_inviter_does_not_have_a_join_called_applied_whose_guest_is_out` plays its story, and was run only with the fix.
