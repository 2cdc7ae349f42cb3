# Two nodes had one message at different clocks

**Open.** X1. Wrong answer. Found by the check of the promises.

## How it shows

The check of the promises saw that in three profiles on seed 50917, in two after a restore. It may be R12.

## Likely cause

Not traced. R11 and R12 look alike.

## Test

None.
