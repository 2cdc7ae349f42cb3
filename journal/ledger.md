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
  ask again, so the node does, under the other join, and the client still sees one update. It asks at once or
  never: see [the words](#words-on-updates).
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
| A ledger that gives me a seat is an invitation. | Two who were out revived each other from stale ledgers for ever (the model). | Only from one of its members, and an old join not if the two ledgers together deny it and someone stands in both. |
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

The design has someone who is out decline an invitation unless the inviter stands in both ledgers together. The
inviter's side then lists a running node that is not in its epoch, for good (633). We kept that rule at first, lest a thief
recruit. But a thief could already do so, by removing everyone from its own branch, so the rule bought nothing. Now **a
member's new invitation is accepted**, once: the node remembers the last join that it lost. Without that memory, the
members of a side that was falling invited each other back as fast as they were told, in a long split of 48 nodes.

## Tracing the wrong rosters and words

In seeds 100000..160000, 33 runs ended with a wrong roster, 37 with an update unaccounted for and 12 with an untrue word.
A run ends ten seconds into the quiet if no message is owed, so a slow heal looks like any of these. To tell them apart we
replayed with a longer drain, and for more cases we drew *harsh* seeds: four to eight nodes, good links, and three more
splits with updates on each side. Neither change is in the swarm. The tests are in `promises/out.rs`.

| harsh seeds | code | wrong roster | unaccounted | untrue word |
|---|---|---|---|---|
| 12,000 | before | 50 | 7 | 32 |
| 10,000 new ones | the first round below | 39 | 9 | 2 |
| 10,000 new ones | a node that is out keeps asking | 10 | 12 | 0 |
| 10,000 new ones | only the longer ledger draws | 4 | 6 | 0 |

On the seeds that we had been replaying, the first round had left only seven wrong rosters. Fresh ones showed that it had
made about as many as it cured. Five of the last six unaccounted were cured afterwards, which was seen only on replay.

### Ledgers that never met

| cause | fix |
|---|---|
| Two members were joined only by someone who was out on one side. Neither takes a ledger on such a word, so the go-between adopted each in turn, twice a second, for ever (118887). | They open a tunnel past anyone who is out or says so. A ticket goes inside it, and a head that is heard through it is believed. |
| Each of two spoke under a join from the other's ledger, saw the other do so, and stopped. | That ends only when the digests agree. |
| Then both listened, and swapped ledgers. What had been fetched before the swap counted as fetched after it, so they stayed swapped. | That memory goes when a ledger shrinks. Of two ledgers that both seat a node, only the longer draws it. |
| Someone seated on both sides told the other side one member at a time, and those who went out could not pass it on. | They tell all. |
| Nodes that were out revived each other from ledgers that no member held any more. | Only a member invites. |
| A node was out of a side that then died. It would hear nobody on the other, so its "applied" stood for ever. | If no member of its own ledger answers, it goes by a rival's: `Ledger::cross_over`. |
| Key packages went only with the joins of those who stood. When a removal fell, a new root lacked that member (106962). | In a small group they all go. |
| A new member listened for 20 s, and so did not commit, while it asked a dead peer for its ledger. | The lost are not waited for. |

We had thought of having members countersign what they take, so that anyone could carry it. That needs a rule for when
to sign, and fails when each side's last signer is removed on the other. Tunnels were there already.
A tie-break by ID also stopped the swap, but not one person who flips alone, and beside the rule of the longer ledger it could
deadlock, so it is gone. The model found two holes in crossing over: the rival has to stand even after taking what it would
of the node's ledger, and someone who has left must not cross at all.

### Words on updates

| cause | fix |
|---|---|
| "Same generation" stood for "never lost its seat", so someone whose overturned seat was given again repeated updates that had been refused. | Losing a seat forfeits them. |
| A fallen update waited as "already done", and was asked for again when things changed. It could invite someone who had just been removed, or end a later seat than the one meant. | It is asked for at once, if that seat is as it was, or never. If others have done the same, it is applied. |
| A node that was out said "pending" until a member had its ledger, and there might be none. | After 4 s it says refused. |
| Our first version of that then stopped asking, and missed the member who came later. | It asks until one with an epoch answers. |
| A refresh came with a Welcome that was only passed through, and no event said so (114312). | An epoch reached from there counts as welcomed. |

### What is left

- **Out on one side of a schism, and still listed on the other under the old join.** If someone who is gone stands in both,
  the node stays out, and its words are those of the side that put it out. Coming back whenever such a witness is out of reach
  would undo removals in every split.
- **A move before anyone has the new address**, by a joiner or the only bridge. Nothing can find it.
- **Slow heals**, which end with a refresh still pending or a roster one commit short.

Seeds 400000..424000, which we had not seen, gave 3 wrong rosters, 6 updates unaccounted for and no untrue word. That is 12, 25
and 0 in 100,000, against 55, 62 and 20 before. The work on links came in between, and has a share in it. The six are refreshes in
heals that took more than ten seconds, as is one of the rosters. In the other two, sides that a cut kept apart got each other's
ledger under half a second before the end (416216, 416251). With a longer drain none of the nine remains.

## Not built

The summary for joiners. They fetch the whole ledger, which grows with joins and removals.
