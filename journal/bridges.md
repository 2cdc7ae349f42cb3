# Crossing a cut

**Overturned by [sparse meshes](sparse-meshes.md).** Calls, ties and tunnels are gone. A node finds its own neighbours, and news goes from one to the next.

Figures are simulated, most from a build with the curve arithmetic cut short. Times count from the start of the quiet phase.

**The problem.** Of the seeds 8000000..8115000, 13 with a cut had not agreed after ten seconds. We had put such seeds down to
slow tunnels. Run on for 40 s more, all 13 came right and none lost a message, but the traces showed bugs and not slowness.

## Small groups

| seeds | agreed after, s | cause | fix |
|---|---|---|---|
| 8106288, 8076016 | 11.1, 10.8 | A Welcome's pieces are dealt to its entrants. With all of those beyond the cut they were dropped, and each new ticket made another such Welcome. | It goes whole, by the bridge. |
| 8038456, and those two | 12.1 | A ticket for a committer beyond the cut went to everyone. Both sides committed it, and the winner's Welcome was on the wrong side half of the time. | The guide commits it. |
| 8038456, 8082503 | 12.1, 15.5 | A body was asked of its author through a stalled tunnel, while the bridge was in that epoch. | The bridge is asked first, and fetches what it lacks, as in a large group. |
| 8040818 | 10.9 | When the bridge lost its seat, three members took each other's stale routes, and datagrams went round them. | A route longer than one lately had is the very last resort. |
| 8024509 | 10.2 | The bridge died. The other one was a former member, whom nobody asked for 5 s. | Former members are asked. |
| 8000254 | 12.0 | The route through a removed bridge was known at 3.0 s, and the tunnel opened at 6.8, with the next round of hellos. | It opens at once. |

Reading the routes showed two more. One whose go-between was lost kept out any other as long, for up to 20 s. And the far end of a tunnel
answered `Reaches`, which gave routes that could carry nothing. `bridges::a_former_member_takes_over_from_the_bridge_that_has_died` took 23 s.

**Circles took three tries.** Refusing a longer route only while the old one lived left that test at 13 s. Telling whoever still
counts on a route that it has gone left it at 10 s: the three went on teaching each other, faster than they withdrew. What works is to
remember the shortest route for as long as others may believe it. Withdrawals are not in.

To compare, we took 104 scenarios with cuts (those 13, and the 91 of 8200000..8230000 that took over 3.5 s), and ran each under 12 other
draws of loss. Two are left out: 8205838 (below), and 8207908, whose messages wait for longer than these runs lasted.

| | runs | mean, s | over 8 s | over 10 s | MB |
|---|---|---|---|---|---|
| better links, before | 456 | 4.74 | 60 | 36 | 487 |
| after | 456 | 3.52 | 17 | 11 | 518 |
| 256 kbit/s, before | 768 | 5.74 | 138 | 96 | 1,566 |
| after | 768 | 5.62 | 141 | 103 | 1,757 |

**So thin links gained nothing.** We first put their extra bytes down to tunnels, but most or all were the window's (below), which was mended after this table.

These were chosen for being slow under the old code, but not under these draws. Taken out one at a time from an earlier state, the guide's commit was
worth 0.17 s of the mean, and the others 0.03 s or less, which is noise. They stay for the stalls that they end. Counting a silent tunnel as
suspect, and putting tunnels off while answers are late, gained nothing and are not in.

The thin seeds are late, not stuck, and six of seven still are. The load is what each node offered its radio in the ten seconds. Only 8082503 and the start of 8052966 were
read frame by frame, so the others may hide bugs too.

| seed, at 256 kbit/s | agreed after, s: before, after | loss | load: busiest node, mean | where the time goes |
|---|---|---|---|---|
| 8082503 | 15.5, 7.7 | 27% | | See above. |
| 8052966 | 10.5, 17.2 | 20% | 106%, 32% | Every pair opens its own tunnel through a bridge without a seat. Those are 87% of all frames' bytes, and fill its radio. One tunnel for each camp would do: **ours to fix**. |
| 8055721 | 14.3, 10.7 | 29% | 53%, 24% | Tunnels are 43%, and no radio is full. Each of two Welcomes takes 1 to 3 s to cross. Not explained further. |
| 8040205 | 11.1, 14.8 | 9% | 121%, 65% | Four groups rejoin through full radios. |
| 8025690 | 10.6, 12.1 | 28% | 109%, 67% | The same. |
| 8075646 | 13.0, 14.8 | 29% | 85%, 41% | Eight of ten restart, and take 2 to 5 s to find their four groups again. Then two members make every Welcome. |
| 8008207 | 22.4, 31.5 | 22% | 354%, 60% | One member makes Welcomes for a dozen, in waves. The 354% was the window's fault; it is now 117%. |

In 8205838 a restored member and the only bridge have never heard of each other, and all whom the first knows are dead or beyond the cut.
Neither has an address to try.

## Large groups

Of the large seeds 1040..1139, 20 failed. Eight had not agreed when the run ended, 35 s or more into the quiet, and three of those, all stars,
had not shown every message by then.

**A hub was held to its window.** No node had more than 24 KB in flight, whatever its radio could do. A hub of 90 then sent 290 KB a
second, nearly half of it pushes for members who were too far behind to use them, and turned away their requests as busy. They sent tickets,
which made more commits to push. Now the window grows for as long as it is in use, and falls back to 24 KB in a pause.

| eight seeds with a star or a bridge | not agreed after 20 s | agreed in 10 s |
|---|---|---|
| before | 4 | 0 |
| a relay drops bulk for others once its own queue is 100 ms long | 4 | 3 |
| or as soon as it has any | 5 | 2 |
| **the window may grow** | 0 | 8 |

That first made thin radios worse. A queue that lasts becomes part of the measured floor, and the window followed it up: the seven thin seeds, twelve draws each, took
458 MB against 402 with the old limit. A round trip of over 400 ms now takes it back to 24 KB: 401 MB. A limit relative to the nearest peer did nothing, since that rises too.

On a link with no jitter or loss, a whole window can be acknowledged in one instant, which passes for a pause: there it hardly grows.
A hub whose radio is really that slow was not tried, and probably still sticks.

**A faster network looked like sites.** In 1054 the delay fell from 60 ms to 1. Whoever had not been measured since seemed far, and where there
are sites nobody calls, so an outpost waited 51 s. Those round trips are now forgotten.

**A full pipe is still not mastered.** In 1031, two sites of 63 offered 650 to 900 KB a second to pipes of 128, and over half of that was
retries. Their round trips were 120 and 160 ms, which is too alike to show sites. We tried a throttle for each node, on all that it
sends to peers who answer late while most datagrams are lost, and counting such peers as far.

| twelve seeds that failed, eleven with sites | not agreed after 25 s | MB |
|---|---|---|
| neither | 9 | 551 |
| the throttle | 9 | 469 |
| late peers count as far | 7 | 518 |
| both | 9 | 459 |

With one run each that is no gain, and neither is in.
Dropping a frame after its second loss while a queue stands was better on the four of seven
seeds that it could be compared on (10 to 24 s, against 15 to over 25), and left 1004 and 1031 as they were. Nor did it free any of the four that are stuck (below), and
dropping after the first loss freed one. Neither is in.

## What is left

One run each, before the last change to the window.

| large seeds | shape | agreed after, s |
|---|---|---|
| 1045, 1047, 1054, 1057, 1063, 1067, 1072, 1074, 1139, 1014 | stars, bridges, an outpost | 1.5 to 8.5 |
| 1018, 1048, 1078, 1132 | a chain, sites, two without a cut | 10.5 to 12.5 |
| 1007 | a chain of three | 23.9. A lost refresh's ticket is committed after 6 s. The far end gives up on that commit after 4 s more and rejoins, by a commit that has to come up the chain. |
| 1041 | an outpost, most wiped twice, at 512 kbit/s | 20.3 |
| 1087, 1111, 1121, 1136, 1004, 1103 | sites | 19 to 46 |
| **1001, 1031, 1122, 1127** | sites, in three of them too alike in delay to be known | **not in 120 s**, though every message that was sent was shown |
