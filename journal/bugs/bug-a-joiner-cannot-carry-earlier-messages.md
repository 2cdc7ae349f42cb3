# A joiner's sticks lack its camp's earlier messages

**Open.** B5. Late. Found by an outside test of the operator's tools, mail and disks.

## How it showed

An order was saved during a split. Someone who joined after it saw to the stick, and it had not crossed after four round trips.

## Cause

A joiner rightly holds nothing from before its join, and the other camp's inventory stays on its node.

## Fix

None has been tried. Older members would have to write bundles for it over the camp's link.

## Cost

None.

## Tests

The case `mail/joiner_cannot_carry_stick`.
