# Search missed a handed-over message behind 50 others

**Fixed.** I25. Wrong answer. Found by an outside test of the clients.

## How it showed

A handover had one match that the node lacked, and 50 later ones that it had. Search did not find the first.

## Cause

It took the last 50, and only then dropped those of its own log.

## Fix

`find_unlogged` goes further back until it has 50, or there are no more.

## Cost

Such a search opens the handovers up to a few times.

## Tests

The case `heirs/search_misses_handed`.
