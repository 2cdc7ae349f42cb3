# A handed marker that a thief took off did not come back

**Fixed.** I74. Wrong answer. Found by an outside test of fixes.

## How it showed

A thief took a hazard off. After the heal it was back for all but a relief, who had it from a handover.

## Cause

Its row was erased, and an undoing replays only the log, which has no quotes.

## Fix

The row is put aside under the message that ends it, and comes back if that is undone. It is erased with that message, the handover or the group.

## Tests

The case `map/undo_misses_a_handed_marker`.
