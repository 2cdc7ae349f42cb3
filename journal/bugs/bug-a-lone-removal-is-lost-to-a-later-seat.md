# A lone removal is lost to a later seat

**Open.** I482. Security. Found by an outside test of fixes. It is what is left of [I347](bug-a-restore-undid-a-lone-removal.md).

## How it shows

In a split Ana removes Lou, the only other member. Lou adds Pal and leaves, and Pal adds him again. Ana's backup is put back, and she is rightly asked about Lou. At the heal that question ends unanswered, and both read on.

## Cause

The question is about one seat. [The fix of I421](bug-a-person-who-was-back-was-asked-about.md) took it that only the user can have given a later one, which is false.

## Attempts

None. A later seat should end the question only if this user gave it, and the guests of the ended seat should be asked about too.

## Test

The case `restores/lone_removal_is_lost_to_a_later_seat`.
