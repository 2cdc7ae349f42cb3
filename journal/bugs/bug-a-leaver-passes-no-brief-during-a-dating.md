# A leaver passes on no brief while a removal is being dated

**Open.** I480. Loss. Found by an outside test of fixes. [The fix of I423](bug-a-thiefs-brief-was-passed-on-during-a-dating.md) has caused it.

## How it shows

Ben hears of a removal for cause whose author is off. He adds a relief, and leaves a second later. The relief has no brief until another holder is on.

## Likely cause

Nothing is passed on while a dating is open, and a leave does not wait for that to end.

## Attempts

None. A leave could wait for open datings, which last 4 s at most. The fix of I423 stays, since a thief's brief at everyone is worse than a late one.

## Test

The case `seats/leaver_during_a_dating_passes_no_brief`.
