# A position with the sign of another unit was misread

**Fixed.** I132. Wrong answer. Found by a reading of both readers of positions.

## How it showed

`29°36"N` was taken for 36 minutes, and `45.6' N` for 45.6 degrees.

## Cause

Any sign might follow the last number.

## Fix

Each number may have only its own sign, so these are refused.

## Cost

None.

## Tests

`web/tests/positions.json`, which holds the app and the command line.
