# A replacement misses a group that its lost device never joined

**Open.** I81. Wrong answer. Found by an outside test of fixes.

## How it showed

A roster put Ana in Boats, and her device was lost before `group admit` was run. With her new device entered, `provision` said that nothing was new, and Boats had no offer.

## Cause

The fix of [I43](bug-admit-took-a-replacement-for-a-newcomer.md). `Plan::of` counts what the register listed for a revoked device as had.

## Why it is open

The old bug was worse. Without that rule only `Node::admit` keeps out someone who was removed for cause, and it needs a notice of the replacement, which `charter certify` does not make. So such a person would read again. That is from reading the code: no fix was tried. A member adds the new device by hand.

## Tests

The case `tools/replacement_misses_a_gained_group`, which is expected to fail.
