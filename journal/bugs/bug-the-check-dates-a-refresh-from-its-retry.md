# The check of the promises dates a retried refresh from the retry, and calls a true word untrue

**Fixed.** Wrong answer, of the checker. Found by the check of the promises.

## How it showed

In the profile `crash`, on seed 1102. A node was killed before it answered, and was asked again under the same key. Its key had changed by then.

## Cause

The judge takes the old key from just before the call that got the ID, and not before the first.

## Fix

The judge dates a refresh from the first call with its retry key.

## Cost

None.

## Tests

The self-test has a retried refresh that changed the key, and one that did not.

## Attempts to break it

None yet.
