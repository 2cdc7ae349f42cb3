# Messages that were lost, leaked or shown out of order

The swarm broke `saved`, `removal` or the order of messages in fewer than one seed in a thousand. That is slow to learn
from, so we also drew small scenarios with little but wipes, restores, destroyed nodes, splits and joins (a scratch
script, not kept): 24 of 6,000 failed. Printed as one line of faults, seats and showings each, they fell into a few
classes. Unless said otherwise, each fix has a test in `tests/promises/lost_disks.rs` that fails without it.

## Leaks

**A stale hello ended the listening** (124793, 125213, 126145). We had blamed the limits of four peers and 4 s. Neither
was reached in any of these. A peer had queued a hello while the node was down, then learned of the removal, and the new
session delivered the old hello first. So the node had "heard" someone who knew. Now a listener puts its run in its
hellos, and only an answer that echoes it counts. That is one byte a hello. Dropping a peer's queue when it restarts
would do too, but would lose the pushes that make a return quick, so we did not try it.

The other four seeds were the checker's mistakes: see below.

## Gaps

The largest class. A sender writes M1, someone joins, and it writes M2, which is saved. Then all who held M1 lose their
disks. The newcomer still has M2, and everyone else waits for M1.

The rule was to skip M1 once *its sender* and all in reach are seen to lack it. That failed in two ways.

- Nobody behind a cut was ever asked, since a tunnel was opened only to carry messages (21544). Now a gap opens one.
- A destroyed sender can't be asked (9111, 208916). We had called this impossible, since it looks like a sender who is away.

| rule that was considered | why not |
|---|---|
| Skip after a long wait alone. | Any long split that parts M1 from M2 breaks `order`. |
| Skip if most members lack it. | So does a sender who is cut off with the only copy, and no disk need be lost. |
| Whoever holds M2 also holds M1. | The newcomer may not have M1's key, and a wiped reader needs the key as much as the message. |
| **M2 names two who gave receipts for M1.** | Chosen. |

A *witness* that lacks M1 must have lost a disk. So no split alone makes anyone skip
(`no_split_makes_a_reader_skip_a_message_however_long_it_lasts`, which passed before too, and guards the new rule). Only
the first message after a roster grows needs witnesses, so the usual one is no longer.

## A backup with a waiting message

A message waits for up to 4 s after a start, so backups catch them more often than one would think.

| seeds | what the restored node did | fix |
|---|---|---|
| 117062, 128788, 146069, 200867 | It learned of its removal and of a new invitation at once, and sent what its earlier life had called unsent. | A waiting message goes with the seat that it was written in. |
| 100378, 115241, 149569 | It sealed the message again, for a newcomer who had been shown later ones. | That reader passes it over. A sender who knows this does not call it saved. |
| 22965 | It began a new root, and sealed under that before it had added anyone. | Messages wait for the members as they do for guests. |
| 300549, 322651, 326504 | It waited for ever for a receipt that its earlier life had had from a node since destroyed, and so never saved anything again. | Once a later message has come back, one holder will do. |

Three later refinements were not seen to fail a test: witnesses for a reader who comes back, a second sealing across a
restart, and the one holder. Their seeds did fail without them.
The root was a silent loss that needs no backup, and the checker can't see it, since such a message is owed to nobody.
For the last row we first believed the witnesses that a later message names. That cured one seed of the three: in the
others the receipts had not come when the later one was sealed. The first row has a price. If the text in the backup is
the last trace of a message that was saved, it is now called unsent where it would have been sent (100378, after the fix).

## Joiners whom the group never heard of

Someone invited by a member who had already been removed writes to an epoch that lists real members (22328, 106354,
200752, 202660). On learning that it is out it drops its own join, and then nobody takes anything from it. Now it keeps
those updates and shows them when asked. They are never taken; they only give it a name, as a refused ledger does.
The same goes for a joiner who never heard of the group, and whom only its removed inviter knew (132725).
The tests are in `saved.rs`.

## One tunnel for many groups

A tunnel's address named the group that carried it. Two readers who shared several groups took each change of carrier for
a move, and shook hands again (100113). The address now names only the person. The test in `links.rs` does not fail
without this: its six groups took 4.0 s in place of 5.5 (one run each).

## Changes to the checker

Each is in `promises/removal.rs`, with tests on both sides of the line.

- 111571, 151371: a restored disk repeats its log, and that made a removal bind again which the drill had withdrawn.
- 154545: the only member that "knew" of a removal had dropped it, and another removal ended the seat later. Our first
  version excused every dropped removal, and so let the real leak of 125213 pass. Judging the old histories again showed that.
- 163140: the message was sealed before the call to remove, in the same sync, and the drill wrote the answer down first.

## What is left

| the swarm | seeds | never shown | never saved | never sent | out of order | removal |
|---|---|---|---|---|---|---|
| before | 100000..160000 | 29 | 11 | 3 | 3 | 6 |
| after most of the fixes | 300000..330000 | 8 | 3 | 0 | 0 | 1 (the checker's) |
| after all but the last, and not looked at before | 700000..730000 | 2 | 1 | 0 | 0 | 0 |
| after all, and not looked at before | 800000..820000 | 4 | 1 | 0 | 0 | 0 |

The last two rows are seven seeds: four drafts (712944, 804066, 812026, 819557), a gap with no witness in reach (729070)
and two nodes that were wiped and moved (729675, and 811686, which is in both columns).
Of the first two rows' seeds, those that still fail and that we traced are of the same kinds, most often the draft, or
have a node that moved and whose address nobody can have. In three (142628, 152603, 301970) a node is invited within
10 ms of moving, and we suspect that the drill hands over its old card.

The scenarios that are dense in lost disks went from 24 of 6,000 to 13 of 12,000 others, three of which have been fixed
since. With 27 to 40 nodes, none of 600 failed. The swarm spells out only the first three seeds of each kind, which we
at first took for all of them.

Other work on links, ledgers and former members went in between those rows. The cases that no node can get right are in
[promises.md](../crates/tidewater-drill/tests/promises/README.md#what-no-protocol-can-do), and the checker still counts them as broken.

## One more leak

Swarm seed 901526: five of seven were wiped, and the first to answer one of them was a member who had been removed
while cut off. Its old ledger named three people, so after 160 ms the wiped node had heard "everyone". A node with an
empty disk now listens for at least 1.5 s if half of those who answer have just started too. That gives those who know better time
to find it, and is no proof: a wiped node that only a removed member reaches can't know.

## Every seed of a hundred thousand

Among seeds 2000000..2100800, 21 broke a promise about messages at 784c1ac. We had not traced them, and had assumed that they
were the impossible cases above. Seven were not, and an eighth showed a leak on its way. Each history was printed as one line of faults, seats
and one sender's messages.

| seeds | what broke | cause | what became of it |
|---|---|---|---|
| 2070668 | removal | A restored node removed someone 140 ms after its start. That overturned a join which its disk had forgotten, so it refused the joiner's removals. | Fixed: a removal is signed only after the ledgers in reach are heard. |
| 2029587 | order | A draft was sealed again for a reader who had been shown a message of a later run. Readers knew the order of two runs only from the first message of the second. | Fixed: `run_ends`. |
| 2068844 | never saved | A message with one holder left held up all later ones, also after its dead reader was removed. That needs no backup, and after 4,096 messages the sender could not have sent at all. | Fixed: only those who have a seat are waited for. |
| 2078646 | never shown | A draft was sealed again while a join waited for its commit, and the joiner had been a reader of the first sealing. | Fixed: a leftover waits for every member. |
| 2065524 | never shown | A draft; but first its sender was paused while it listened, and sealed the moment that it woke. From a backup that is a leak. | Fixed: a suspension is not listening. |
| 2024606, 2038734 (and 142628, 152603, 301970) | never shown, never saved | The drill invited a node by its old card, up to 30 ms after a move. | The drill waits for the card. |
| 2095817 | never shown | A message crossed a cut in a tunnel that another group had opened, and its predecessors had no way across. | A gap with no witness in reach, which the tunnel brought about. |
| 2011521, 2049054, 2073872, 2078100 | never shown | Only a draft was left, and the reader had been removed, or its join was on no disk. | Impossible. |
| 2051094, 2053393, 2061606, 2080157 | never shown | Only a draft was left, and its sender had been removed. | Impossible. |
| 2049258, 2058787 | never shown, never saved | The only bridge across a cut moved and lost the group from its disk. | Impossible. |
| 2036825 | never shown, never saved | A node moved, and was cut off from all whom it knew. The only bridge joined later, and had its old address. | Impossible. |
| 2054989 | never shown | Of the two holders of an unsaved predecessor, one was destroyed and one cut off for good. | A gap with no witness in reach. |
| 2081553 | never saved | The sender was restored to before a message was saved, and all its readers but one were destroyed, and kept their seats. | Left: see below. |

Each fix has a test that fails without it, in `lost_disks.rs`, `saved.rs` or `simulated.rs`.

**The removal that waits** took three tries.

| it is signed | what happened |
|---|---|
| when the listening ends | That can be 4 s after all in reach have answered, and a test in `out.rs` that gives a removal one second failed. |
| once those in reach are heard, for the seat on the old disk | It was called applied while its target, since invited again, stayed: 3005039, and 3 of 16,000 dense scenarios. In 2 more the verdict took it for a later removal. |
| **the same, for the seat that the person has by then** | Chosen. A backup that catches it waiting will remove that person again, even if they have been invited back. Two requests for one person share one entry (3007155). |

**The pairs of runs.** For a draft: in one run it was sealed for R and saved, every copy was lost, and R was removed; in the other it
waited through a plain restart, and R was removed. The disks are the same, and in the second, sealing for R breaks `removal`. Writing the
roster into the draft changes nothing, since it is the same roster in both. A node that accepted nothing until it could seal would pass, but
only by losing the text for everyone. We had the verdict excuse just those readers, and took that back: a review
wrote five histories with a real loss that it then passed. So these seeds still count as broken.

Of 12,000 fresh seeds from 3000000, run as the fixes went in, two broke a promise about messages: a draft (3002577), and 3011403, which is like 2081553.

For 2081553: in one run the earlier message had had two receipts, and in the other only one, and the sender merely restarted. Saying
*saved* of the next is required in the first. In the second, let the sender and the one holder then be destroyed and an absent reader return: it waits for
ever behind the gap, for a message that was called saved. Taking one holder for enough after any start would trade this failure
for that rarer one. We kept the one that says too little.

Other members can't tell a reader that a predecessor is gone, since they can't tell either. An identity file with addresses in it would
find a wiped node that has moved, but then it would be a disk, and no longer something to copy once and put away.

## An answer to an earlier life

Seed 8024592 leaked. A node had asked for a ledger, and was then restored. The answer was still being sent again when it started, so it came first, and
was empty, since the lost disk had held everything. A request has no ID. So the node took that for the answer to its new question, counted the peer
as heard, and dropped the real answer, which had the removal, as not asked for.

Wrong guesses: that a burst of losses had hidden the peer, and that its ledger was refused for being under a newer seat. Printing the offers showed it.
A nonce in each request would do, but an answer that is meant for this ledger always begins where it ends. So one that doesn't is now ignored, and
the wire is unchanged. `answer-to-an-earlier-life.toml` failed before. Seed 8035681 leaked after a restore too, and passes now; it was not traced.

## Thirteen seeds, and a denser swarm

At 3466000, thirteen of the seeds 8000000..8115000 broke a promise about messages. Four were bugs.

| seeds | what happened | what became of it |
|---|---|---|
| 8081699, 8111327 | A node was wiped and moved, and invited again by its new card. Its clock had gone back, so the card had a lower version than the old one, and everyone kept the old address. | **Fixed:** between the cards of two disks, the later to come is believed. |
| 8000707 | A joiner whose invitation fell was owed a message. The only member who reached it held nothing for it, so never asked who it was. | **Fixed:** an unknown name in `seeks` is asked about too. |
| 8061099 | A reader asked a gap's witness ten times, and had no route to it. Only a former member had one, and was not greeted in those ten seconds. | **Fixed:** the first ask goes to all in reach. |
| 8024972, 8095424 | Every sealed copy was rolled back. The sender's backup had the draft, and the sender had been removed. | Impossible: pair 1. |
| 8038728 | The same, but the sender had also been invited again. | Impossible: pair 2. |
| 8112571 | A draft was called unsent. Then every disk forgot the removal, and the sender was restored to the draft. | Impossible: pair 3. |
| 8047745, 8070148 | The only bridge across a cut was wiped and moved. | Impossible: nobody has an address that works. |
| 8055575 | One of a group of three was wiped and moved, so nothing found a second holder. | The same. |
| 8065631 | A joiner moved 350 ms after its invitation, before it had the group, and was later wiped. It was one of a message's two readers. | The same. |
| 8006745 | A node moved while cut off from all whom it knew. The only bridge joined later, and had its old address. | The same. |

The first two fixes have scripted tests, in `lost_disks.rs` and `saved.rs`. For the third we wrote three scripts that passed without it, since
some round always greeted the former member in time. So it has only its seed, `witness-behind-a-former-member.toml`.

The pairs of runs, which leave the same disks and the same peers:

| | the run that happened | its twin | so the node |
|---|---|---|---|
| 1 | The draft was saved, and then its sender was removed. | It waited through a plain restart, and its sender was removed. Sealing it now would be a message, sent after a removal was applied, that the removed member can open. | says *unsent* |
| 2 | The same, and the sender is back. | The earlier life said *unsent*, and the user may have acted on that. | says *unsent* |
| 3 | The earlier life said *unsent*. | A plain restart, and nobody was ever removed. | sends it |

Pair 2 is a choice between two wrong words. The twin needs one restored disk, and the run that happened needs all three.

We took the first seeds for moves that nobody could follow, as the earlier ones had been. Only the `join` in their histories showed otherwise.
A device that has lost its disk has often lost its clock, and a new card is the one cure that we offer for it. The price of the fix: an
invitation by a card from an *earlier* disk, if it comes last, has members dial a stale address until that person calls them.

### Could drafts go altogether?

| design | why not |
|---|---|
| Never say *unsent*: a removed sender seals under a key of its own. | It would cure three in four of the draft failures below. But it breaks `removal` by the letter, and a removed person's node would go on writing after it knows. A reader who was removed is still left out. |
| Don't answer a send until it is sealed. | No backup would hold an accepted draft, but a crash would lose the text that it now keeps. That only promises less. |
| Seal at once, and hold the result back while listening. | After a restore it lists the removed member, so it can't be released, and is a draft again. |
| Have a holder give what the sender can't. | In these runs there is none: every holder was rolled back. |
| Leave word with the group that a draft was called unsent. | That would settle pair 2 alone, one seed in 115,000, for a new kind of record. |

### The denser swarm

A scratch change drew 4 to 8 nodes for 5 to 15 s, with 6 to 14 troubles, most of them lost disks. Drafts were sorted by a script, from the sender's words; the
other failures were read one by one, four of them only in part. Signatures went unchecked in that build, for speed.

| seeds from | how many | unsent, then sent | draft, sender removed | draft, reader gone | "saved" unheard | gap, no witness | moved | bug |
|---|---|---|---|---|---|---|---|---|
| 11000000, before the fixes | 20,000 | 18 | 12 | 7 | 2 | 0 | 1 | 0 |
| 11020000 | 31,000 | 19 | 27 | 10 | 8 | 3 | 2 | 1 |
| 11300000, each with a cut | 13,000 | 4 | 8 | 7 | 2 | 2 | 11 | 0 |
| 11600000, with stopgaps | 11,600 | 7 | 2 | 4 | 4 | 1 | 0 | 0 |
| 11700000, after all four fixes | 20,000 | 6 | 8 | 5 | 2 | 1 | 1 | 0 |
| 11100000, the usual swarm, before the fixes | 25,000 | 0 | 0 | 1 | 0 | 0 | 0 | 0 |

None leaked to a removed member, or showed anything out of order or twice. Nor did about 500 seeds of 27 to 36 nodes, and 400 of 50 to 110 s.

The bug (11025546): a joiner whose invitation fell heard of the group from a member whose ledger did not name it, and fetched a message that it was owed. Then it
was the only holder in reach of two readers, who take nothing from strangers, and it had no update to show them. Now it shows an epoch that lists it
(`Listed`). A former member could already have anyone named by a fallen join, so its epoch gives it no new power.
