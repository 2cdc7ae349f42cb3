# Large groups on sparse meshes

**Overturned** by [the overlay](overlay.md), and that by [musters and sweeps](network-finding.md). The figures and mistakes here are kept.

Figures are simulated, one run for each seed. Seeds are those of `swarm --min-members 61 --max-members 140` whose mesh has a cut.

**The problem.** With the ring of [gossip](gossip.md) and the relays of [paths](paths.md) alone, large groups failed where members hear only a hub, or
one or two others. Traces showed five causes. The swarm makes its cuts after the set-up, without a sign, as when someone walks behind a hill.

| cause | what was seen | what it is now |
|---|---|---|
| A relayed peer counted as a partner. | Gossip between 88 spokes crossed their hub once for each pair, and its losses were repaired only end to end. | Only a direct answer ends a walk. So a spoke follows its hub, and news goes from neighbour to neighbour. |
| The hub carried a path for each pair. | In seed 14577 a 256 kbit/s hub was offered about a hundred openings a second to forward, and messages were never shown. | A node that hears next to nobody gives its whole push to its *uplink*, and stops seeking. A hub sends its followers their copies itself. A relay forwards no faster than it would send, down to 16 KB/s. |
| A walk through silence was dear. | Each silent member cost openings or retries from the budget, and stale neighbours took the whole allowance for probes: in seed 1552 the one way in was not tried again in a minute. | Beyond the first two, a walk *scans*: two direct probes give a verdict, from an allowance of their own. Those who are known to answer stand in meanwhile. |
| A quiet node did not know that it was cut off. | Its own knocks get no answer. Its predecessor guessed at relays, one every three seconds. Seeds 73 and 259 were right after 34 and 36 s, and now within 2 s of the quiet. | A node is knocked at about once a second. When that stops it pings whoever came last, and then doubts its ring. A node with over twelve followers tells everyone of new keys. |
| A node with an empty disk can't look for anyone. | In seed 6198 a member reached a wiped outpost on a neighbour's behalf, and said nothing to it: 44 s, and now 2. | Whoever finds such a node greets it. Members *hail* those who have shown no leaf, and after a start of their own, everyone in their place. Only a node with few neighbours answers a hail, so it costs no handshakes. |

Surveys made all this worse: relayed and stale round trips looked like a thin link, and every spoke claimed a place. They now leave those out.

## What we tried and left

- **Passing a probe on to several neighbours** until someone has a path. It is the old call in another form, and where many are sought it is luck again. Not built.
- **Knocking at everyone after a start.** Every knock that is answered costs a handshake, so a blackout would cost n² of them. Hence the hail. Not built.
- **Letting a neighbour who was heard long ago stand in** for a partner. After a cut nearly all of those are gone, and each cost a hello and its retries.
- **Doubting the ring after any 2.5 s of silence.** Half of all knocks are lost in a partition, so most nodes noticed it and began to search.
- **Patience for all.** After twelve probes a search slows to one probe a second for all who are sought. The one survivor of a wiped group then needed
  more than ten seconds, so only a node with five neighbours is patient.
- **A floor of 4 KB/s for forwarding.** A rush on a shared channel then delivered 99.4% where its test wants 99.5%.

| idle.toml, with other changes to the protocol between the rows | B/s a node |
|---|---|
| before any of this | 112 |
| doubting after any silence | 261 |
| with patience, and following a partner who is in doubt | 199 |
| the same with no check for isolation at all | 118 |
| **a ping before any doubt** | **151** |

So noticing isolation costs some 30 B/s in that partition, and 12 in calm, and the target of 100 is missed. Half of what is left is probes and knocks.

## What is left

The goal, of none stuck and one in 200 late, is far from met. These seeds had not been run before.

| seeds | run | failed |
|---|---|---|
| with a cut and no pipes between sites, from about 53000 | 100 | 17, of which 3 did not settle and 1 sealed for a removed member |
| all kinds, from 600000 | 78 | 21: 13 with pipes or uplinks (5 stuck), 3 others with a cut (2 stuck), 5 with neither (none stuck) |

Most of these have a hub or a bridge that is short of air or loses a fifth of its datagrams or more, or a shared channel that is full. We did not trace them all.

- A hub on a very lossy link takes that for congestion, and then serves a few hundred datagrams a second (610, 2124).
- Noticing takes 3.5 to 5.5 s, and the walk as long again under loss. A cut that comes just before the last change is found late (10910).
- The far end of a lossy chain may never get its second receipt, which has to come by a relayed path (6177).
- An outpost that hears its one neighbour in another group's traffic is never unvisited, and waits for its own hello to fail. We have not seen this in a seed.
- Members who are restored together on a full channel have sealed under an epoch that lists someone whose removal they had applied before (15961). Seed 54262 breaks the same promises. Not traced.
