# A lost device's earlier markers reached no joiner's map

**Fixed.** I11. Wrong answer. Found by an outside test of orders, briefs and the map.

## How it showed

Every member's map kept a marker whose author's device was later revoked. A joiner who was handed it had an empty map.

## Cause

No quote of a distrusted author's went on the map.

## Fix

It does if the handover's epoch does not list the author. Its sharer then knew of the removal, and quotes only what is unmarked.

## Cost

A joiner who was handed a thief's marker before the removal can pass it on afterwards.

## Tests

The case `map/lost_devices_marker_misses_joiners`.
