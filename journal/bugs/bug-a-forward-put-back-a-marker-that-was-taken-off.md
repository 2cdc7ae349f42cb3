# A forward put back a marker that was taken off

**Fixed.** Y6. Wrong answer. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A member forwarded the message of a marker that was off the map. It was a current marker in the other group.

## Cause

A forward asked only whether its message was corrected, withdrawn or replaced.

## Fix

`has_ended` in `forwards.rs` also asks whether it is taken off, for a new forward and for an unsent one.

## Cost

Such a forward is refused as `not_forwarded`.

## Tests

The case `map/forward_puts_back_a_marker`.
