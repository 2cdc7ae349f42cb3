# A mark stayed after its sender was let in

**Open.** X2. Wrong answer. Found by the check of the promises.

## How it shows

The check of the promises saw that once, in `storm` on seed 50917.

## Likely cause

Not traced.

## Test

None.
