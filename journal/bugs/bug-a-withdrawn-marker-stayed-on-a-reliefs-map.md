# A withdrawn marker stayed on a relief's map

**Fixed.** I31. Wrong answer. Found by an outside test of the clients.

## How it showed

A marker was withdrawn or moved across a split while it was handed over. After the heal the relief's quote was outdated, and the map still had it, as unconfirmed.

## Cause

`Present::fate` believes word of an end only where the node may have missed it. It knew that only of returners, and not of a marker that came in a handover.

## Fix

A marker that the node has only from a handover may have been missed too.

## Cost

A tampered member can take such a marker off a relief's map by a false mark, with no message to show for it. A moved marker is absent until the remainder is shared.

## Tests

The case `map/withdrawn_marker_stays_at_relief`.
