# A lone removal is lost to a later seat

**Fixed.** I482. Security. Found by an outside test of fixes. It is what is left of [I347](bug-a-restore-undid-a-lone-removal.md).

## How it shows

In a split Ana removes Lou, the only other member. Lou adds Pal and leaves, and Pal adds him again. Ana's backup is put back, and she is rightly asked about Lou. At the heal that question ends unanswered, and both read on.

## Cause

The question is about one seat. [The fix of I421](bug-a-person-who-was-back-was-asked-about.md) took it that only the user can have given a later one, which is false.

## Fix

The keepsake has the end of that ledger as it was signed, and the node [takes it again](../lost-disks.md#removals). The guest's join is then one that the removal had not seen, so it falls, and with it the later seat.
If the removal follows updates that nobody has, the user is asked about its person and all who came in through them.

## Cost

Up to 1,500 bytes in each copy for each such group, where it was 53.

## Tests

`reports_of_losses::no_later_seat_outlasts_a_lone_removal_that_was_lost`, `forgetting_swarm`, and the case `restores/lone_removal_is_lost_to_a_later_seat`.
