# How the verdict decides, and what it keeps

## The problem

The verdict must come from the history alone, for 12,000 nodes and also for 100,000 small seeds. Most
clauses depend on the end of the run: whether a sender kept its disk, whether a removal stands, who is in
reach at last. And the clauses speak of "members", when who is a member is just what the nodes may
disagree on.

## File first, judge afterwards

Judging as the records stream past was the first idea. It was dropped on paper, since nearly every clause
would have had to keep its evidence until the end anyway. Instead one pass files the records compactly (16
bytes for a showing and 8 for its place in an inbox), and each promise is a plain function of one group's
facts. The same function that finds `never_shown` tells the drill when the drain may end, so the two can't
disagree.

Measured once, on a made-up history shaped like `full.toml` (12,000 nodes, 3,000 groups, 13.0 million
lines, 2.2 GB, one split), on a machine that was busy with other work: 19.9 s on one core, and 625 MB at
the peak. That was cheap enough to keep every wait and give exact percentiles, so the histogram library
that was planned went unused.

Reach is kept between *classes* of nodes that every fault treats alike, and closed over the classes that
have a running member. A partition of 12,000 nodes is then a 2 by 2 table. No search over single nodes was
built or timed.

## Who is a member

Three readings were weighed, by writing down the history that fools each:

| reading | fooled by |
|---|---|
| whoever says that it is one | a wiped node or an unwelcomed joiner says nothing, and would never count |
| whoever the majority's roster lists | a silent schism: the smaller side is simply "removed" |
| whoever the applied updates imply | an update that died with its starter |

The one that is used takes a node for a member if it claims a seat or an epoch in its reach lists it, unless
the history has an ending for its newest seat that someone in its reach has taken in. Camps that have
removed each other are set apart first, as a schism. Each of the histories above is a test.

## What the first real histories showed

All 65 hand-made tests passed on the first run, and the checker still raised false alarms as soon as the
swarm ran on the real core. Each was a wrong guess about what a history looks like:

| wrong guess | seed | now |
|---|---|---|
| an update's seat is the next one that its starter reports after the update begins | 158, 281 | set-up's joins have no call, and calls overlap; it is the last one before the update's first word |
| "applied" is always about the starter's own epoch | 165, 425, 929 | a starter that is out or joining has none, and speaks of the group's |
| a cursor tells which events of a restored log are old | 1621, 1694 | only figures use that, and it starts again with each life |
| someone who loses a seat has an ending in some ledger | 1817, 3336 | a join that the group never took has none |
| links are all that reach needs | 65 | a node that is wiped and moved can neither call nor be called |

The last is the only one that excuses anything. Dropping such seeds from the swarm was the other choice,
and would have left scenario files of that shape with a verdict that no protocol can pass. The seeds are
those of the swarm at the time, and later changes to the core or the swarm may move them.

## Late news of an old seat

A second reading found six ways for a false word or a leak to pass. Four came of a node that reports late a
removal of someone's old seat, where the check did not look at the generation. Each was first written as a story,
and all six passed. No swarm seed has been seen to use one.

The first rule for a lost seat counted only endings of the newest seat that anyone knew of when the person came back.
It failed 18 of 3,000 seeds from 7000000, all as `never_sent`. In the three that were traced (7000259, 7000513,
7000666) the node was right: it had been restored to its old seat, took a message, and then heard that the seat had
ended. So a person's own report counts too, unless that life knew of a newer seat. Then all 3,000 passed, on a core
that was a few commits newer.

`ends_listed` matches the generation only for removals. For a forgotten join, that would have excused more.


## Waiting removals and stopgaps, read again

The rules for removals that wait, and for stopgaps, each mended a true word that had been called false, and each excused more than
its reason did. Seven stories with a false word or a wrong roster passed, and now fail. No swarm seed has been seen to use one.

| the rule | what passed | now |
|---|---|---|
| a removal that waited is of the last seat reported | a reminder of an old seat came last, so the member seemed invited again | the newest seat |
| "already done" goes by the starter's ledger | that ledger stayed stale, with those who knew better in reach | only until it could have heard |
| a destroyed side makes a word true | the starter had since met the survivors | only until it has, for ten seconds |
| a stopgap is filed with the epochs | it bore out a join | never |
| a stopgap lacks nobody whose seat is whole | it lacked someone invited again, or listed a stranger | by its sender's ledger, and no stranger |

The last first took a sender's silence about a seat to mean that it stands. That failed 2 of some 3,850 runs that were dense in faults.
In both a node with an empty disk had the removal in its first ledger, which gives no reports. So silence counts only for a first member's first life.

## Two bugs that it passed

An independent check of 94afb9c broke the node in two ways, and the verdict held both times. One node sent each removal's key to the removed
member, who threw it away; the attack read only the disks that were left at the end. The other turned every send away; a call that was turned down
was counted and never judged. Both are now breakages in `sabotage/`, and are caught.

For the first, three ways to learn what a removed node could have had were weighed:

| way | why or why not |
|---|---|
| decode what it received, and pick the keys out of the frames that carry them | a leak is by nature in a place that nobody listed, and the list would have to follow the wire format |
| make the removed node keep all that it gets | it would no longer be the shipped node |
| keep the plaintext that it received, and look at every offset for every key on anyone's disk | chosen: it knows nothing of frames |

That finds only bare keys, and since flat commits a key leaves a node sealed. Trying to open every offset would cost a key agreement for each
offset, leaf and epoch. So the simulator also watches the one function that seals, and a key that is sealed to a removed node counts as had, whether or not it arrived.
A leak that is disguised in any third way is not found, and real processes get neither search. Frames are kept from the first call that invites or removes a node, since until
then every epoch of its groups lists it.

For the second, the drill repeats a send that is turned away, as a client would, so a node that is only busy passes and pays in `shown_ms`.

The rule for addresses was replaced by FORMAT.md's. The old one took a single message from a new address as proof that it was known, where
the new one asks for ten seconds in reach or a card. So that this waiver can't grow unseen, each group that it touches is judged again without it. Of
3,000 seeds from 41000000, 15 passed only by it.

A new life of a sender now answers for the order of the messages that it had got back. On the node as it was, that failed 3 of the first 300 seeds, and one old regression.

## The calm rule

The ten seconds were judged only after the load had stopped, so a group could disagree for all of a run and pass. They are now judged at every calm moment.

The reading of "member" above could not serve here. It lets a node off once it calls itself out and any ledger has an ending for its seat, which hides
a node that is wrongly out while the others list it. The calm rule goes by the updates that were reported applied. The quiet phase keeps its own rule
beside it, which also covers a group that is in pieces, and so never calm.

Updates that a node starts by itself do not restart the ten seconds, or a node could buy time with them. Of the same 3,000 seeds, one failed by the calm rule alone:
in 41001803 one member entered a new epoch 9.8 s after the last disturbance, and another had not at 10. That says little, since small seeds are short and seldom calm before their end.
One simulated run of `harsh.toml`, with MLS, broke the calm rule and nothing else.

That was too strict in one case, which no run was long enough to show until [the fortnight](summaries.md#the-fortnight). A node refreshes its key once a day. The format counts
any update that is started, and no commit reaches everyone in the instant that it is made, so no node that refreshes could pass. The guess was that the history lacked that update.
It had it, and the rule above threw it away. Three nodes that do nothing for a day show it. To switch the refresh off in the drill would have hidden it from the one run that has any,
and to count all of a node's own updates would sell time again. So its own refresh counts, and only after 12 hours without one, which is the soonest that a first one is due.

"Whom no other lists" was first read as no other node. Seed 43000505 showed that wrong: a removed node, cut off, invited someone and listed them, and no protocol
could have brought that person into the group's epoch. It now means no other member.

## The air by kind

Datagrams are encrypted, so only a node can say what one was for. The report takes its word, and sets the sum against the drill's own count. That
paid at once: the first version read the counts for set-up at the wrong moment, and the page showed 97% as not accounted for.

Reading the counts gives each node one more turn, which moves every simulated run a little. On the node with MLS, large seed 5 of the test suite then missed the ten seconds. That was not traced: flat
commits replaced the code, and the seed passes with them, which may be luck again.
