# The check of the promises took the holders of a later removal for witnesses of a lost one

**Fixed.** Wrong answer, of the checker. Found by the check of the promises.

## How it showed

The profile `dense` broke `sealed_for_removed_witness_away` twice on seed 1001. Node 21 removed node 27 while it was cut off, and was wiped before anyone had heard.
Some 36 s later node 23 removed node 27 too, out of node 21's reach, and node 21 wrote to node 27.

## Cause

No disk held the first removal, which [the list](../../outside/promises/PROMISES.md) excuses. But the judge finds witnesses by the seat alone, so it took the holders of the second for witnesses of the first. No node could have known.

## Fix

Witnesses who are away do not count if all that any other node ever logged of that seat's end is by starters who had neither asked for it nor made it before the sender's disk was taken, and no other node had entered an epoch that carries out a removal of it by then.
Such a sealing is counted among those whose removal no disk held. A witness who was in reach counts as before.

## Cost

None.

## Tests

The check's self-test has that record, which must pass and did not, and four leaks that differ from it in one point each. The record of seed 1001 now passes.

## Attempts to break it

Whoever runs the check read it, and found no fault. The self-test and that record pass.
