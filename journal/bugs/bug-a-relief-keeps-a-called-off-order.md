# A relief keeps a called-off order

**Open.** I1145. Wrong answer. Found by an outside test.

## How it showed

An order had been corrected. Across a split an admin called it off, while its sender corrected it again, added Jo and handed over. After the heal it was withdrawn for everyone but Jo, who had it as open and confirmed.

## Cause

From reading, and not confirmed: Jo knows only the third version and the original, so [the mark](bug-a-correction-undid-a-call-off.md) for the second matches nothing in `versions::family`.

## Fix

None has been tried. Sending the mark of the original too may do it.

## Tests

The case `orders/relief_keeps_a_called_off_order`, which is expected to fail.
