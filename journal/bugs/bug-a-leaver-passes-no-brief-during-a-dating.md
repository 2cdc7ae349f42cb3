# A leaver passes on no brief while a removal is being dated

**Fixed.** I480. Loss. Found by an outside test of fixes. [The fix of I423](bug-a-thiefs-brief-was-passed-on-during-a-dating.md) has caused it.

## How it shows

Ben hears of a removal for cause whose author is off. He adds a relief, and leaves a second later. The relief has no brief until another holder is on.

## Likely cause

Nothing is passed on while a dating is open, and a leave does not wait for that to end.

## Fix

A copy [names its source](../passing-on.md), and one that the ledger covers goes during a dating too. The leaver says any other to the relief once the dating has ended.

## Tests

`passed_briefs::someone_who_adds_a_relief_and_leaves_…`, and the case `seats/leaver_during_a_dating_passes_no_brief`.
