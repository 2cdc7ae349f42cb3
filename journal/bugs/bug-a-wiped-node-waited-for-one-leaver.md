# After a lost disk a node waited for one leaver who was off

**Fixed.** I72. Hang. Found by an outside test of fixes.

## How it showed

Someone left and switched off. A member who then lost its disk sent nothing without a tap, not even an urgent message, although all members were in reach.

## Cause

It was the price of [a fix for K57](bug-a-senders-only-holders-had-left.md), which waited for a single holder who has left.

## Fix

That fix is undone, and K57 has its earlier row and test again. A shift often ends so, and a message that waits is worse than an unsaved one that comes as `late`.

## Tests

The case `restores/wiped_waits_for_a_leaver`.
