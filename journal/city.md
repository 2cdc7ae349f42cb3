# The whole network

**These changes to the network are [not merged](network-combined.md).** Those to the simulator are.

`city.toml` and `full.toml` have 12,000 nodes. The release had a p99 of 40 s on the first, and the present [network layer](network-layer.md) had been run on neither.
All figures are simulated, one run each, on seed 1, which was tuned on, unless they say otherwise. Times are p99s in ms.

A whole run takes about twenty minutes, so the work was done on cuts, each of which keeps one trait:

| cut | keeps | is |
|---|---|---|
| *sprawl* | the 150 places | 450 nodes under the backbone of `city.toml`, in a group of 400 and eight of 100. One hub is cut off for 15 of 45 s |
| *ward* | the load on an access point | 640 nodes on eight, in three groups of 330 and 140 teams. A quarter is cut off for 20 of 60 s |
| *hall* | the same, with no routers | `cities/busy-hall.toml` |
| *flat* | the split of `full.toml` | 400 nodes, in a group of 380 and 60 teams. 160 are cut off for 25 of 60 s |

`town.toml`, a fifth of the city, had a p99 of 452 at first. With 30 places it hides the worst fault, which was found by reading.

## Trunks among many places

A claim told of 576 ÷ places ways, so among 145 of its own and two more. Those were the nearest, so the known ways joined neighbours into islands, and the tree joined the islands at random.

| option | |
|---|---|
| Longer claims | The map would grow with the square of the places |
| The ways to a few landmarks | Hop counts to those can't tell apart two branches that have none |
| **The ways to the nearest seniors** | The first place of each island, at each level, has all its seniors outside. It also halves the knocks |

Only the last was built. With it, 256 places chart and not 128, a claim tells of six ways at least, a late duty's readers are knocked at sooner, and each large branch behind a silent place gets its own copy.

| | before | after |
|---|--:|--:|
| sprawl, all of that together | 4,575 | 87 |
| its hubs' uplinks ÷ floor | 22.3 | 6.0 |
| `cities/sprawl.toml`, which has no fault and so shows the charts alone; seeds 1 to 3 | 124 to 149 | 91 to 92 |
| its hubs' uplinks ÷ floor | 23 to 28 | 4.6 to 5.3 |

## Busy access points

The town's busiest were offered 70 to 90% of their time before any fault, and two fifths of that were acks. So a heal's backlog had no room, and 7 to 13% of all readings took over 300 ms for the next 16 s.

| option | |
|---|---|
| Acks that wait for several datagrams | Reckoned to save 9 of 68 points of air. It would blind the window, and put off repairs. Not built |
| A least gap between two datagrams to one reader | Reckoned to save a sixth of the datagrams at 100 ms. Not built |
| **A relay holds its last copies while a queue stands** | Reckoned at two fifths. It needs one steady relay for each range |

| ward | p50 | p99 | air ÷ floor |
|---|--:|--:|--:|
| At first | 54 | 478 | 4.0 |
| Held for twice the queue, up to 120 ms, with stripes by the measured pace | 53 | 320 | 3.8 |
| Four times, up to 160 ms, and half as many stripes | 57 | 356 | 3.6 |
| Twenty times, up to 120 ms, and a quarter | 70 | 412 | 3.5 |
| Eight times, and tips are gathered too | 64 | 331 | 3.6 |
| That, with a window of 16 for messages. Not kept | 64 | 333 | 3.6 |
| That, with longer rests for backlog instead. Not kept | 62 | 319 | 3.6 |
| And copies that were held for a place through a long split are dropped at the heal | 62 | 307 | 3.6 |

Rows after the first differ by little more than chance. Six times was chosen. The last row's change showed no gain on nine later pairs of runs, and could go.

**In the hall gathering did nothing at first:** 1,381, 502 and 653 on three seeds, against 1,355, 557 and 775. On busy air the least round trip crept past 15 ms, so nodes believed that they had radios of their own, and each author chose its own relays.
With one short trip remembered for two minutes it was 239, 217 and 274, on two thirds of the datagrams.

## A flat mesh in a split

`full.toml` had a p99 of 176 before its split, and of 290 to 900 for 25 s in it. The muster's list came after about 4 s. But a node believed it only once its own knocks had borne it out, and with no new keys those are many seconds apart.

| flat | p99 | slow for |
|---|--:|--:|
| At first | 446 | 20 s |
| New sessions as soon as the list is borne out. Not kept | 434 | 18 s |
| Nobody on the list is chosen as a relay | 364 | 4 s |

**What is left** is those 4 s, and that a split often divides the map. After its heal `full.toml` stayed at 230, probably for that reason.
We guessed that a helper's one echo stood for members beyond the split. With that mended 3 of 7 runs were divided, against 4 of 6, so it was not kept.

## A cut-off root

If the hub that is cut off has the root of a group's trunks, each neighbour finds its dead heads one after another, at a second each. Messages wait 3 to 5 s meanwhile, and a few readings up to 29 s.
We guessed that those few were left to the trunks by `turn_after_head`. Exempting a head whose trunk is silent changed nothing at all, so they are not traced.
To try next: after one silent place, use as a hub only a place that has given a sign since.

## The simulator

Where a steady second goes is flat: a third in taking a message in, a fifth in the link, and no function over 4%. Set-up is about a third of a run, and in `full.toml` up to two fifths of that were X25519.
The shares below are from profiles before each change. They were not timed one by one.

| change | its share before |
|---|--:|
| Both ends of a handshake share one multiplication | half of X25519 |
| A message's point in the tallies is computed once | 3.6% of the load |
| No walk over a group for each new sender, watch and round. Real nodes gain that too | 4.2% |
| Groups are boxed, since a node of a B-tree has room for eleven | 11% of set-up's new memory |
| The inboxes are read again in parallel | about a minute of one core |

| not in the code | |
|---|---|
| A build with `lto = "off"` | It inlines nothing across units, and took about half as much again |
| Other work on the same cores, even at the lowest priority | Rayon yields at each barrier, and then waits a whole slice. The timed runs had their threads pinned, and spun instead, by a preloaded library |

Memory is about 3 MB a node once groups have formed: mostly seats, profiles and addresses, for each pair of members. It was not reduced further.

## Whole runs

| | code | seed | p50 | p99 | longest | heal | wall, s | cores | processor, s | GB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `full.toml` | 42312632, before all of the above but the simulator's | 1 | 80 | 398 | 19,478 | 6,548 | 1,485 | 6 | 6,293 | 56 |
| `city.toml` | the above, without the memory of a short trip | 1 | 45 | 261 | 29,245 | 4,433 | 1,096 | 7 | 4,488 | 44 |
| `city.toml` | 1b0f2783, with other changes to the network layer | 4242, fresh | 40 | 250 | 29,115 | none | 1,312 | 7 | 6,420, with more spinning | 44 |

The first two kept every promise. **The last broke `convergence`.** Node 4004 invited node 684 to group 181, of three, 0.34 s before the split came between them, and 50 s after the heal that node still knew nothing of it.
`cities/cut-off-guests.toml` shows it in seven seconds, in 25 of 300 groups. It is older than these changes: 42312632 has it in 53. In the one case looked at, a member's hello reached the guest before the cut.
Our guess is that the guest gives its prospect up during the split, while the members believe that it has been told.
[The manual](../docs/performance.md#the-whole-network) has the smaller scenarios on that seed.

## A route of seconds

With 1.2 s each way, a restored member of 40 was still listening after 70 s, on 2 of 12 seeds. It took the delay for a queue for 64 s, and braked its questions meanwhile.
We guessed that acks of streams count too little against a full queue. Counting them in full changed nothing, so that was not kept, and this is still open.
