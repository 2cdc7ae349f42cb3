# The ledger: where it departs from the starting design

The design gives the rules for a member. It says less about a node that is out, and nearly every
ledger bug that the swarm or the model found was there. Seeds are those of `tidewater-drill swarm`;
[swarm.md](swarm.md) has the whole list.

[Vouching](vouching.md) has since narrowed the take rule, and changed how some schisms end.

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

## Sixteen seeds of 115,000

Seeds 8000000..8115000 left sixteen runs with a wrong roster, a wrong or missing word, or no agreement for no plain reason. A run that ends at
the tenth second makes a slow heal look like any of these, so the swarm now [runs each failure on for a minute](../crates/tidewater-drill/README.md#the-parts). Seven
were still wrong then, and nine were late.

| seeds | after a minute | cause | what was done |
|---|---|---|---|
| 8018067, 8030456, 8042915, 8050628 | stuck | A removal waited to be signed, and a backup was made. Restored, the node signed it again, for the seat that its person had been given since. | A removal names the requests that waited for it. `lost_disks::a_removal_that_waits_in_a_backup_does_not_end_a_seat_given_since_it_was_signed` |
| 8075421 | stuck | A node had found the join under which a rival would hear it. A third person's stale ledger then put the old join in its place, and the rival's own was never fetched again. | Only a peer's own ledger replaces that join. `camps::a_third_persons_stale_ledger_does_not_keep_two_rivals_from_hearing_each_other` |
| 8049389, 8085895, 8096117 | right at 15.3, 12.9 and 21.7 s | A node with no ledger asked for one, and a hold began. Its question was dropped with the lost peer, and only groups that know a peer were told of that. So it waited out a timeout that the hold's late acks had stretched, and left all other hellos unanswered. | A prospect is told too. `links::a_joiner_who_is_cut_off_while_it_asks_for_the_ledger_asks_again` |
| 8080351 | right at 12.0 s | A wiped node said that it lacked our session, and the one opening that followed was lost. It was then pinged again, so finding it took two round trips in a row at 29% loss in bursts. That took 8.4 s. | After such a hint the probes are openings. The test is in `link/tests.rs`. |
| 8014593 | stuck | The checker. A restored node removed someone's second seat, and rightly. It first reported its own forgotten removal of the first, which was taken for the new one. | The checker goes by the last such report before the word. |
| 8091973 | stuck | The checker. A removal was carried out on one side of a lasting cut, and all members there were destroyed. The starter, who was out, was then judged by the side that it could never reach. | It is judged by the last epoch of those who took the removal. |
| 8002828 | right at 11.3 s | Across a cut, one member asked a commit's author for it three times through a stalled tunnel, 2 s each, while its neighbours had it. | Traced, and left to the work on cuts. |
| 8095751 | right at 13.1 s | Nearly all of 18 members were wiped, at 256 kbit/s and 80 ms. Five began roots after 2.6 to 4.2 s, and the rest came in by six commits, a few tickets in each. | Only late. The radios were mostly idle, so the time is in waits and turns. Not changed. |
| 8075723 | right at 12.1 s | 256 kbit/s and 26% loss. One author was four commits ahead, each took 2 to 4 s to reach twenty members, and tickets made three more. | Only late. Not changed. |
| 8078053 | right at 15.3 s | The same link, and most of 22 members started together. Nobody got into the winner for 6 s, and the Welcomes, all from one author, took until the 14th second. Two more commits followed. | Only late. Not changed. |
| 8013348 | right at 18.2 s | The same link, 22 members and a split in three. Most ledgers and branches met in 8 s. Then one member made six commits for the tickets that trickled in, faster than they spread. | Only late. Not changed. |

In the last three the mean node sent 9 to 29 KB in each of those ten seconds, where its radio carries 32. Those four were read from their histories, and not
frame by frame. We have no argument that no protocol could pass them.

**Wrong guess:** that 8091973 came of keeping a removal applied when its person is removed again. Nobody was invited twice in it.

For the removal that waits, we thought of doing without a new field. Taking any removal of that person by this node for the answer fails the
restored user who asks anew (8014593 is one). Tying a request from an earlier run to the seat that it was about refuses it, as already done, after a mere
power cut, and leaves the person in. The request's own ID is exact. We also tried signing a waiting removal even when someone else has come first,
so that every request leaves a trace. But then "already done", which is true and tells the user more, becomes "applied". So
[one small window](../docs/promises.md#5-order-and-nothing-silently-dropped) is left.

### Fresh seeds

These ran on a scratch build that skips signature checks and short-cuts the curves, to be faster. The *harsh* seeds have four to nine nodes, no cap, cut or move, and
a batch of updates after every fault, often with another split. They are not in the swarm.

| seeds | code | failed | a wrong roster or word after a minute |
|---|---|---|---|
| 12000000..12040000 | before | 20 | 5 |
| 12040000..12060000 | nearly all of the above | 16 | 0 |
| 11,800 harsh | all of the above | 13 | 6 |
| 20,000 harsh, those among them | and all below but the last row | 9 | 1 |

The other failures of the last row are lost or unsent messages. No harsh seed was late.

| seeds | cause | what was done |
|---|---|---|
| 12006044, 12026139; 12021426 | As 8018067; as 8014593. | |
| 12019091 | A node moved, and knew only a member whom it could not reach. | [No protocol can](../crates/tidewater-drill/tests/promises/README.md#what-no-protocol-can-do). |
| 12004405, harsh 13002447 | The checker. A waiting removal was "already done" by its starter's ledger, while a newer seat had been given out of its reach, or in its own earlier life. | That word is judged by the starter's ledger when it is said, as it already was at the call. |
| harsh 13001480 | A node went out, and dropped its own removal with the ledger. Then came the answer to a question from before, which named that removal as a head and left it out. The group's ledger counted as fetched, and the removal stayed "refused" for good. | A short answer has to reach its own heads: `Gathering::add`. Its test is of that function; we have none of the whole race. |
| four more harsh ones | Our first change to the checker, for 8014593. It gave a removal that was long pending the seat that its starter's next one ended. | Only reports before that next call count. |
| harsh 13013319, 13006997 | The checker. A node's old seat came back, since its removal was refused, and its next loss was taken for late news. | It goes by the seat that the node last had. |

Seeds that are dense in lost disks gave six more wrong rosters, and none of those is mended. One was only late. In one, two members on either side of a cut were joined
only by people who had gone out, and in a minute neither opened a tunnel to the other: that is a bug. By the trace, one seems to have kept a fresh route through someone whom it reached only by a tunnel,
which it could not use, and so to have sought no other. One is a schism across a cut, which we did
not trace. The other three look like the first case under [What is left](#what-is-left), or its like: a starter
that is out says what is true of one side of a split, and the other side has taken its removal.

## Not built

The summary for joiners came [later](summaries.md).
