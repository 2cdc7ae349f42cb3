# A forward confirmed a doubtful marker

**Fixed.** I160. Wrong answer. Found by reading the code.

## How it showed

A returner forwarded a marker that might no longer hold. The other group's map had it with no such word.

## Cause

A forward asked only whether its original was void.

## Fix

The copy of a message whose fate is unknown says so before its text.

## Cost

None known.

## Tests

The case `map/forward_confirms_a_doubtful_marker`.
