# The check of the promises took a commit by the clock for unrest

**Fixed.** Other. Found by the check of the promises.

## How it showed

The profile `expiry` broke `never_settled` on seed 701, though all ten members agreed, and entered each epoch within 0.2 s.

## Cause

A group whose messages expire commits by the clock, and the judge counts each such commit as a cause. But it did so only up to the run's end, and one came a second later.

## Fix

In such a group, a commit after the end is left out.

## Cost

None.

## Tests

The check's self-test has that record with expiry, which must pass, and without, which must not.

## Attempts to break it

None yet.
