# The check of the promises took a commit by the clock for unrest

**Fixed.** Other. Found by the check of the promises.

## How it showed

The profile `expiry` broke `never_settled` on seed 701, though all ten members agreed, and entered each epoch within 0.2 s.

## Cause

A group whose messages expire commits by the clock, and the judge counts each such commit as a cause. But it did so only up to the run's end, and one came a second later.

## Fix

In such a group, a commit after the end is left out. But one that comes 3 to 10 s after another is not by the clock, whose spans are 30 s at least. It counts as unrest, and as no cause.

## Cost

None.

## Tests

The check's self-test has that record with expiry, which must pass, and without, which must not. With expiry it also has a commit every 22 s, which must pass, and three kinds of unrest.

## Attempts to break it

A second reader forged unrest in such a group. A commit every second after the end was caught, and so was one every 8 s across it. One every second for the last 100 s was not, and had not been before the fix,
since each was taken for its own cause. That is mended, and the record of seed 701 still passes.
