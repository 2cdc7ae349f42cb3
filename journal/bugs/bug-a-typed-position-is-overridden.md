# A typed position is overridden

**Open.** F1. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

The app replaces it with the device's own.

## Likely cause

The device's location is still watched.

## Test

The case `map/typed_position_is_overridden`.
