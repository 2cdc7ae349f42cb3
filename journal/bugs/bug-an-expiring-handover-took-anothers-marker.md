# An expiring handover took a marker that a lasting one had too

**Fixed.** I324. Wrong answer. Found by an outside test of the clients.

## How it showed

The hazard went from the relief's map, and from nobody else's.

## Cause

A marker has one row, which goes with the latest handover that brought it.

## Fix

When a handover expires, the node [opens the others again](bug-a-wiped-relief-lacked-its-handed-markers.md).

## Cost

The marker is missing for that moment.

## Tests

`present::a_marker_outlasts_a_later_handover_if_an_earlier_one_has_it_too`, and the case `map/later_handover_takes_a_lasting_marker`.
