# An outsider learned again of a revocation that had been taken back

**Fixed.** I61. Stuck. Found by an outside test of fixes.

## How it showed

Someone was wrongly revoked in two groups, and brought back in one. When the other changed, an outsider was asked about her in the first.

## Cause

The fix of Z6 read each group's revocations anew at each change of its ledger.

## Fix

Each ended seat is noted once, at the cost of a row for each. The revocation of a later seat counts again.

## Tests

The case `losses/outsider_is_asked_again_after_a_ruling`.
