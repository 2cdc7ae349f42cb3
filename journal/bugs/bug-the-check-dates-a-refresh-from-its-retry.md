# The check of the promises dates a retried refresh from the retry, and calls a true word untrue

**Open.** Wrong answer, of the checker. Found by the check of the promises.

## How it showed

In the profile `crash`, on seed 1102. A node was killed before it answered, and was asked again under the same key. Its key had changed by then.

## Cause

The judge takes the old key from just before the call that got the ID, and not before the first.

## Fix

None has been tried.

## Cost

None.

## Tests

None shows it.

## Attempts to break it

None yet.
