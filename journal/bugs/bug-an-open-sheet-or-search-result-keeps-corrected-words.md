# An open sheet or search result keeps corrected words

**Open.** A16. Wrong answer. Found by an outside test of the app.

## How it shows

A cancelled order still offers Acknowledge there. Open it again.

## Likely cause

Not traced.

## Test

None.
