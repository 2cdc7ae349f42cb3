# A marker that was taken off does not come back

**Fixed.** A17. Wrong answer. Found by an outside test of the app.

Withdrawing a marker's removal, or correcting the marker after it, is accepted, and the log says "on the map". It is not.

## Cause

Taking a marker off ends all its versions for good, so that a move in another camp can't undo it. Nothing refused what could then have no effect.

## Fix

Correcting such a marker, and correcting or withdrawing what took it off, are refused as `taken_off`.

## Test

`present::a_marker_that_was_taken_off_is_not_corrected`, and A17 in `web/tests/present.test.js`.
