# A phone leaves out one that was enrolled later

**Open.** A8. Loss. Found by an outside test of the app.

## How it shows

A phone that has not heard of a later one, and goes on alone at a box, writes without it. Only the message's dialog says so.

## Likely cause

Not traced.

## Test

None.
