# A message's position has no pin on the map

**Fixed.** A19. Wrong answer. Found by an outside test of the app.

## How it shows

Nor has a forwarded marker.

## Cause

"Show on the map" only aimed the chart, and a forward dropped the marker.

## Fix

The position that was asked for has a pin, and [a forwarded marker stays one](bug-a-forward-can-say-the-opposite.md).

## Tests

In `web/tests/map.test.js`.
