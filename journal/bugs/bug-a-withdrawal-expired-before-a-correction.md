# A withdrawal expired before the correction that it ended

**Fixed.** Q11. Wrong answer. Found by an outside test of the core, on real processes.

## How it showed

The time to keep had been shortened, and the first version had expired. A member who was off kept the withdrawn marker.

## Cause

A revision took its time only from the original.

## Fix

It takes the longest of all that it replaces.

## Cost

None.

## Tests

`ages::a_withdrawal_lasts_as_long_as_a_correction_whose_original_has_expired`, and the case `orders/withdrawal_expires_before_a_correction`.
