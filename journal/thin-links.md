# Thin links: why do small groups still miss the ten seconds at 256 kbit/s?

**Overturned by [flat commits](flat-commits.md) and [congestion](congestion.md).** The tickets, Welcomes and waves of large commits that filled these links are gone, and so is the sender that
is tuned here. We learned that the slow tail was a chain of steps, which tuning each step hardly shortened.

This follows [links](links.md#the-tail-of-convergence) and [the swarm](swarm.md#the-sixty-that-did-not-agree). All figures are simulated.

## Stuck, or late?

Of seeds 8000000..8115000, 23 broke `convergence` at 256 kbit/s without a cut. Run on past the tenth second, **all came right by
themselves**: 15 within 12.1 s, and the last after 17.9 s. These times are from a build with the curve arithmetic cut short, in which all 23
also failed. The last column is what a trace or a count of bytes showed. Only the first four rows were traced frame by frame, three of them under other draws of the losses.

| seeds | agreed after, s | where the time went |
|---|---|---|
| 8081366 | 10.5 | *A bug.* The one survivor had 149 KB of old commits queued for peers who came back wiped, and who sent them back. A `Busy` then put the next request for the ledger off by 5 s. |
| 8095751 | 13.1 | Every state was lost. A root comes after 3 to 5 s, several at once, and then three or four waves of tickets. *Two bugs:* tickets went to members who could not commit them, and a root's author was let in again by its old ticket. Still late under some draws. |
| 8043393 | 16.4 | Late. At 29% loss a few survivors send a ledger of 10 KB to each of the rest. Still late under most draws. |
| 8102026 | 11.2 | Late. At 29% loss, a joiner's Welcome was only at an author whom it hardly heard. |
| 8071681 | 12.0 | The rate was misjudged: its busiest node offered 369 KB, of which its radio dropped 62. |
| 8070936, 8078994, 8019932 | 15.1, 12.7, 17.9 | The same. The first two lose nothing on the air, yet their busiest radios dropped 73 and 83 KB, and sent 72 and 133 KB again. |
| 8041764, 8090112, 8055902, 8044731, 8050564, 8093471, 8108502 | 10.5 to 13.8 | The busiest node offered 300 to 330 KB in the ten seconds, where 320 fit: ledgers, steps and retries. |
| 8108320, 8058208, 8090196, 8091042, 8057593, 8094074, 8109443 | 10.3 to 14.3 | Waves of commits, each of which fills its author's radio for a second or two. It offered 230 to 300 KB. |
| 8076274 | 10.5 | Late, with radios half idle: 30% loss in bursts, and an MTU of 600. |

Five of the files begin with no loss, but three of those set one later on.

## The rate

Everything that a node guessed about its radio came from the window, divided by a round trip. With a true rate of 32 KB a second, the
middle half of the guesses in five runs lay anywhere between 27 and 319. Too high a guess makes a datagram overdue while it is still in the
node's own queue. It also counts that queue as part of the usual round trip, by which every wait is scaled.

We took 184 slow scenarios, each under three other draws of the losses. The time is until the last disagreement ended, cut off at 12 s.
A difference in the mean is good to about 80 ms. Each row includes those above it, unless it is in brackets.

| 552 runs | mean, ms | over 8 s | broke `convergence` |
|---|---|---|---|
| before | 5,750 | 70 | 17 |
| (nodes are *told* the true rate, and nothing else changes) | 5,159 | 34 | 10 |
| the rate is measured from acks, in a first form | 5,281 | 34 | 9 |
| tickets go to everyone, and the head's author commits first | 5,093 | 40 | 15 |
| all that was kept, with what else changed meanwhile | 5,051 | 31 | 6 |

So knowing the rate is most of the gain. Pacing by it is not: on 828 runs, told the rate, it gained 130 ms more, and with the measured one it lost
100. `harsh.toml` and `sites.toml` sent the same air within 2%, on two seeds each, and the heals of the second went from 10.3 and 9.1 s to 6.7 and 7.5.

Two mistakes in the first form were found by tests:

- It took a steady trickle for all that a radio can do, and on a perfect link a fetch was then given too long to end. Now only an ack that shows a queue can lower it.
- It knew the rate, and still let a burst overflow the radio, since the window grows back between bursts. Now the queue has a limit of its own.

## The smaller changes

Each cures something that a trace showed. Only the first can be told from noise in the mean (−188 ± 61 ms).

- **Tickets go to everyone in a small group.** One that went to a single member was stuck for 2 s if that member's head had lost meanwhile.
  This was once plainly worse, perhaps because nobody was first in line for such a ticket. A guide who stands in for an author beyond a cut still gets it
  alone. That exception came after the figures above.
- **A pile of frames for a peer who has restarted is dropped.** Dropping *any* queue lost the first push after a quick restart, which three attack tests noticed.
- **`Busy` is followed up within 1.2 s.** It has no test of its own.
- **Retries are halved while the MTU is in doubt,** and not halved again for losses that the old limit explains.
- **A Welcome that its author has lost is not searched for** (seed 8021470).

## Tried, and not kept

| idea | change of the mean, ms |
|---|---|
| Ask others for a commit before its author | +23 ± 55 |
| Serve no pieces while a push is queued | +75 ± 57 |
| Name the committer in a ticket that goes to everyone anyway | +65 ± 61 |
| Commit without waiting for one's own queue | +377 ± 77 |
| Wait only for queued commits, and not for answers | +108 |
| Leave silent peers' frames out of that queue | +14 ± 49 |
| Send a retry twice when the radio is idle | +200, and 10% more air |
| Repeat a ticket after half the time | −25 ± 40 |
| Stop sending a commit to a silent peer once it has gone another way | −9 ± 37 |
| Two datagrams of bulk for a peer with one or two timeouts | −120 ± 63, and about as much once before |

The last is a real gain. But [its like once broke `sites.toml`](links.md#silent-peers), and it sends more to slow peers, so it waits for a trial on large meshes.

## What is left

Ten of the 23 seeds still fail, and all ten come right by themselves: 8078994 after 10.5 s, 8050564 10.8, 8076274 10.9, 8108502 11.0, 8095751 11.4,
8070936 11.6, 8043393 13.7, 8057593 13.8, 8019932 15.0 and 8041764 15.7. That the others pass proves little. Of 6,000 unseen seeds 2 failed,
which is too few to tell from the rate before.

The end of the tail is a chain: be found, fetch the ledger, ask the way, send a ticket, wait for a commit, and let that spread. At 25% loss
each link of it can take a second or three. We have no argument that no protocol could do it in ten.

A peer that is first measured behind this node's own queue gets a floor that includes the queue, and that still stretches the usual round
trip: to 200 ms in one run whose path took 17. Now that the queue is known it could be subtracted. That was not tried.
