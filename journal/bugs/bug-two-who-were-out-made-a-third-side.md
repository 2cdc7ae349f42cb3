# Two who had been removed made a third side of their stale ledgers

**Fixed.** Wrong answer. Found by a developer, in random long splits.

## How it showed

In 1 of 800 long splits with much turnover, four people whom both sides had removed were members again after the heal, in an epoch of their own, and stayed so. The verdict blamed two removals that were called applied.

## Cause

Two of them were out, each by the ledger of its own side, and one had heard nothing since. Its old ledger and the first updates of the other's seated both, and the removals that came later were by people who had no seat there.

One took that first part, since its authors stood by its old ledger. The other took the mixture for an invitation. That has to come from a member, but the peer's seat was looked for only after the node had added its own updates.

## Fix

The peer who invites must stand in its own ledger. And a node that is out takes nothing of an offer that no member vouches for, if a part would seat it and the whole would not.

A member who is merely behind still has a seat by its own ledger, and can still invite. It can't be told from a side of a schism.

## Cost

None.

## Tests

`camps::two_who_are_out_do_not_make_a_third_side_of_their_stale_ledgers` fails without either half.

## Attempts to break it

A tester ran its case once on real processes, with a restart. It held.
