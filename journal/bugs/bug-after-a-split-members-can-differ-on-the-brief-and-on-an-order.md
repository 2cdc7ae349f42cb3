# After a split members can differ on the brief and on an order

**Open.** S6. Wrong answer. Found by an outside test of the core under stress.

## How it shows

That takes one side removing someone who has changed them on the other. Have a member say both again.

## Likely cause

A message is marked on arrival, and those who had it before the removal never judge it again.

## Test

The case `seats/split_leaves_two_briefs`.
