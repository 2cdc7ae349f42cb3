# In a schism, a settled removal fell after its starter's restore, and not every member was asked

**Open.** Security. Found by the check of the promises.

## How it showed

In [the profile `schism`, on seed 901](promise-checks.md#3e502de3), a member removed someone, was told that this was settled, and was then restored. After the heal that person was a member on its side, by an earlier invitation from across the split.
All who had logged the removal had a question about them, and so sent nothing. But 12 of the 28 others had none, and nobody was given `removal_fell` or `removal_missed`.

## Cause

It has not been traced.

## Fix

None has been tried.

## Cost

None.

## Tests

None shows it. It has been seen once, on real processes.

## Attempts to break it

None yet.
