# Large field networks: restarts, joins and heals

**These changes to the network are [not merged](network-combined.md).**

What a large group may send across thin links after a fault. All figures are simulated p99s in seconds, one run each, and one field's moves twofold by chance. A field is named by its seed: those from 9920000
are drawn with `--nodes 400..800`, and the others with `400..1500`. *L* is with labels, "60 s" means that the load was cut there with 25 s of drain, and *U* counts the readings left unshown. All were tuned on, but for the last section's.

## The problem

Of twelve such fields five held, and two left readings unshown. In those two a link was offered 150 to 220% of its time for over two minutes after the fault had ended.
A scratch build logged each frame by the line that sent it, and each datagram that crossed an uplink.

| seen | cause |
|---|---|
| 8430000: answers of leaves took 40 to 100% of a link | First leaves were left out of what members compare, and not out of answers. One missed refresh fetched hundreds, in the most pressing class |
| 8630017: 529 new pairs of one group dialled across one link, and nearly all listened for over 15 s | Four *envoys* of each place dialled whichever place had the next number. One who was sure counted only at first hand |
| 9920011: 1,116 pairs crossed one link, most with no frame | Spare knocks go to every old peer, and each at one who has restarted costs a handshake |
| 9920004: 12 ledgers of 26 kB crossed one link | Each place greeted a joiner, who fetched from the first |
| 8430001: nodes braked for a minute on a channel that was a third used | The route had grown while they were off. They took the old round trip from a neighbour's hint, and passed it on |
| 8430001: a restored node never wrote | Its copies for other members counted against its three questions at a time, and at 620 ms no answer was prompt |
| 9920011 L: two fifths of a trunk's copies were repeats, with no loss by chance | A timeout behind another's long datagram was followed by a guess |
| 8630007: surveys took 175% of a link as the load began | Each new place charted all others, with up to 16 knocks a member |

## What each change gained

Each row adds to the last. Changes in one row were not measured apart.

| | 8430000, 70 s | 8430001 | 9920011 L | 8630017, 60 s | 9920004, 20 s |
|---|--:|--:|--:|--:|--:|
| At first | 27.7; 100 U | 26.2; unsent | 65.0 | 48.1; 23,549 U | 47.8; 9,410 U |
| Listeners pool who was sure, and envoys are gone. No first leaves in answers. Joiners are greeted from nearby. Accounts and check-ins stay at home | 12.5 | 13.5; unsent | 42.3 | 42.8; 933 U | 49.1; 11,972 U |
| The doubt's window. No guess after false timeouts. Trunks do not rest, or lead back. No muster by one who is out. The throng | 10.0, without the first four | 19.8 | 38.8; 119 U | 35.1; 17 U | |
| Hints of the route only while borne out. A window that heeds loss. Leads off the trunks wait. Charts skimp. A gentler throng | 10.7 | **7.3** | 52.5 | 47.1; 6,017 U | 46.4; 5,339 U |
| Spare knocks stay at home. Surveys take turns. A doubt asks 16 among many places. With a draft of the changes for shared air | | | 44.1 | 48.7; 21,599 U | 48.2; 10,716 U |

Whole, 8430000 went from 100.6 with 9,158 unshown to 10.2 at the third row, and kept every promise. 8630017 went from 121.8 with 44,519 unshown to 40.4 and none at the fourth, still late.
**Its cut run swings between 17 and 21,599 unshown, so that whole run may have been lucky. And 9920004 gained nothing.**

| by itself | without | with |
|---|--:|--:|
| Pooling, when six places of ten restart and two are gone: until the last writes | 20.0 | 1.3 |
| A join at the far end of ten thin links | 1.7 to 3.0 | 0.6 to 1.1 |
| The throng, on 8630017: readings unshown; and an earlier draft's load on the link | 24,572; 147% | 6,017; 127% |
| Trunks that do not rest: the same readings; and 9920011 L | 17,781; 50.3 | 6,017; 52.5 |
| No guess after false timeouts, with the rest of its row: repeats for each first copy after a heal | 0.9 | 0.1 |
| Spare knocks at home, with the rest of its row: pairs on the link, and its load | 1,116; 145% | 288; 88% |
| No trunk that leads back, on 50 drawn trees in a model: the worst link's load against one copy on the thinnest | 1.23 | 1.14 |

The window that heeds loss and the leads that wait showed no clear gain of their own.

## Why the pool may count who was sure

A pool could already end a listening by saying that all had been heard, so this trusts nobody more. With fewer than four answers at first hand a node still waits 4 s.
One who has done listening gives its pool only to those who had asked it under the same number before, so no later start leans on it.

## What failed

| tried | result |
|---|---|
| A throng that counts only the misses before an answer, so that a split costs nothing | 147 to 140% of the link. Behind five full links hardly any answer comes |
| A thronged way is not calm | No gain, and a trunk over a cut was charted late |
| The guess that the trunks' own brake was at fault in 8630017 | After a start they took the jam for the route, and had no toll at all |

Not built: sharing surveys between a node's groups, and a shorter request for messages, which is 3 kB once each sender has two runs.

## What is left

1. **A thin link that jitter hides** (9920004, 3 ms under 26). A few members on the wrong side keep a queue of 6 s full. Labels avoid the surveys: the first 20 s of 8630007 take 1.0 s with them, and 8 to 14 without.
2. **Small groups behind links in series after a mass restart.** Each member must hear every other, and 500 pairs at one try a second still fill the link.
3. **Backlog takes 30 to 60 s** where its bytes would take 5. Heads are then also taken for shirkers.
4. **A wiped member of several large groups** fills its own link with the handshakes of its doubt.
5. A start in a small group finds a silent subnet down only after 12 to 15 s, and the throng can add to that.

## Fresh fields

Run once at 659f18e4, which also has the changes for shared air, for cities and for shorter texts. The earlier code was not run on these seeds, so they show no gain of any one part.

| from 8640000 | held | left readings unshown | median p99 |
|---|--:|--:|--:|
| 20 without labels | 16 | **1** | 2.0 |
| the six of those that are bridged cells | 3 | 1 | 5.0 |
| the same six with labels | 4 | 0 | 6.5 |

8640009 left 1,801 unshown, at a p99 of 108 s, and held with labels at 8.3. 8640000, 8640002 and 8640013 missed only the ten seconds. None was traced. Routed cells were not run with labels.
