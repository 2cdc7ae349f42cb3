# A fresh position is called hours old

**Open.** Y7. Wrong answer. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A position was given 0.3 s after its reader woke from 8 h of sleep. It was shown as 8 h old, also 80 s later.

## Cause

For 2 s after a stall, a position counts as the oldest that it may be, since [it may have lain in the socket](bug-a-reader-that-was-paused-shows-an-old-position-as-new.md).

## Fix

None was tried. The stall should end once the socket has been drained, which both drivers would have to tell the core. The rule stays, since an old position that is shown as new is worse.

## Cost

None.

## Tests

The case `map/fresh_position_is_hours_old`.
