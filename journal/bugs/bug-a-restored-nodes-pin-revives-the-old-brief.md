# A replaced brief came back after a restored node's pin had expired

**Fixed.** I7. Wrong answer. Found by an outside test of orders, briefs and the map.

## How it showed

A node was restored from before expiry was turned on, and pinned a brief before it had caught up. Later a wiped member showed the old one.

## Cause

The draft's time was shortened after it had been decided that nothing need outlast it.

## Fix

`post::keep_for` decides that again. Word of ends and spare keys are no longer shortened either.

## Cost

None.

## Tests

The case `restores/restored_pin_revives_old_brief`.
