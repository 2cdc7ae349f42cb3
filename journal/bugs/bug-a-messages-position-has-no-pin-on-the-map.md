# A message's position has no pin on the map

**Open.** A19. Wrong answer. Found by an outside test of the app.

## How it shows

Nor has a forwarded marker.

## Likely cause

Not traced.

## Test

`web/tests/known-map-and-log.test.js`.
