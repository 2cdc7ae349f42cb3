# A marker that was taken off under a slow clock stayed on a relief's map

**Fixed.** I27. Wrong answer. Found by an outside test of handovers.

## How it showed

One side of a split handed a marker over, and a member on the other, whose clock was two hours slow, took it off. The relief was never told.

## Cause

Word of an end was owed by the end's date. That is no earlier than its original's only if both have one sender.

## Fix

Word that a marker was taken off is owed for every handover, whatever its hours.

## Cost

A handover is followed by the marks of up to 1,000 markers that were ever taken off, 16 bytes each. Guesses can be tried against those of messages with no retry key, also from before its hours.

## Tests

The case `map/slow_clocks_unmark_misses_a_relief`.
