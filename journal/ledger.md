# The ledger: where it departs from the starting design

The design gives the rules for a member. It says less about a node that is out, and nearly every
ledger bug that the swarm or the model found was there. Seeds are those of `tidewater-drill swarm`;
[swarm.md](swarm.md) has the whole list.

## The take rule

As designed: an update is taken if its author stands, with its predecessors, or from a peer who stands.
One thing is added. **Standing is under a join, not by name.** Each update names the join that its author
acted under, and each hello and offer names the one that its sender speaks under. By name alone, someone
who is invited again would stand at once, and all that they did while out would be taken from them before
they had even heard of the invitation.

That has a price, which we paid twice.

- *One seat can have two joins*, when two members invite the same person at once. If the join that the
  person acted under is then voided, their updates fall though they never lost the seat (seed 66). They may
  ask again, so the node does, under the other join, and the client still sees one update.
- *Two such members can refuse each other for good*, each speaking under a join that the other has voided,
  while each still sees a seat for the other and so no schism (seed 2541). A node that refuses a ledger now
  looks for its own seat in it, and speaks to that peer under that join. The peer then takes what it has.
  This gives a thief nothing: the join in a hello is only ever the sender's word.

## A node that is out

The design has it report "from the last standing peer that it heard", and start from the inviter's ledger
alone when invited again. We made these one rule: **a node that is out adopts a witness's ledger**, and keeps
of its own only what that witness would take from it. So there is no second ledger to keep and nothing to
merge at an invitation, and an update is refused exactly when the ledger no longer holds it.

The cost is that such a ledger can shrink, and everything that assumed growth was wrong:

| assumption | how it failed | now |
|---|---|---|
| A ledger that gives me a seat is an invitation. | Two who were out revived each other from stale ledgers for ever (the model). | Not if the two ledgers together deny it and someone stands in both. |
| An update that fell is gone, so its word can be closed. | The group took it from a third node after all, and its starter said "already done" (478, 298). | No word on a join or removal is closed. It is worked out from every entry that ever carried it. |
| A seat ends by a removal or a voided join. | It can also vanish, and no event said so (59). | That is reported as overturned. |
| A member's hello settles an update. | A node that is out may never meet one again (4301). | A later update by someone else settles it too. |

Removals that an adopted ledger lacks become *questions*, as designed, and shut the send gate until they
arrive or the user repeats or withdraws them.

## Schisms

As designed, neither side yields. Two things keep a false one from lasting:

- One side may have invited someone on the other. They speak under that join, as above, so the inviter
  hears why it is refused.
- A member who stands on both sides can say which removal came first, but may be in reach only through the
  rival (2026). A route from someone without a seat is now used when there is no other, and a tunnel is
  opened over it. The rival sees only ciphertext, and can drop it, which is no worse than before.

What stays, because the design asks for it: someone who has heard from one side that the other's members are
out declines the other's invitation. That side's epoch then lists a running node that is not in it, and the
verdict calls that a failure to converge (633). Accepting would let a thief recruit.

## Not built

The summary for joiners. They fetch the whole ledger, which grows with joins and removals.
