# A stranded starter called an overturned join applied

**Fixed.** Wrong answer. Found by seed 14 of `turmoil::`, when changes elsewhere gave it another course.

## How it showed

A removed member went on calling its join applied, though the only group that was left had overturned it.

## Cause

It had gone over to the ledger of a side that then fell whole. Nobody vouches for the other side's there, so it kept its own.
Such a node calls refused what the group in its reach will not take. But that group had taken this join, and overturned it only when its user united the sides.

## Fix

A join that the other ledger holds, and that seats none of its guests there, counts as refused too.

The first guess was a recent change to the ledger. The seed still failed with each of three switched off: the word on an update that its starter's removal has seen,
the handover to a member who is let back, and a guest's asking again.

## Cost

None in bytes. A join of several guests, of which only some are overturned, is not covered.

## Tests

Seed 14 of `turmoil::what_a_node_tells_its_client_is_true_after_a_split_with_removals_for_cause`, which fails without the fix. It reaches this state only by its course.
