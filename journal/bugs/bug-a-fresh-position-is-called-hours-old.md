# A fresh position is called hours old

**Fixed.** Y7. Wrong answer. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A position was given 0.3 s after its reader woke from 8 h of sleep. It was shown as 8 h old, also 80 s later.

## Cause

For 2 s after a stall, a position counts as the oldest that it may be, since [it may have lain in the socket](bug-a-reader-that-was-paused-shows-an-old-position-as-new.md).

## Fix

The stall ends once the system says that the socket is empty, or a phone has a new line, at which its gate drops what had waited. The 2 s stay if a position has been put aside for lack of its epoch, and on a line that has outlasted a short sleep. The phone's side has no test.

## Cost

None.

## Tests

The case `map/fresh_position_is_hours_old`.
