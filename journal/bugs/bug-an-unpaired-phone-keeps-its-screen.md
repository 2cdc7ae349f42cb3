# An unpaired phone keeps its screen

**Open.** A22. Wrong answer. Found by an outside test of the app.

## How it shows

The open conversation stays until the page is closed.

## Likely cause

Not traced.

## Test

None.
