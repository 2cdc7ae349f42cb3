# Congestion: sharing a channel that nobody can measure

**Overturned by [the network layer](network-layer.md).** A node now [paces each place](network-link.md), and no longer each peer.

## The problem

At 94afb9c, 150 nodes that needed a third of one channel filled it with retries for good (`channel.toml`: 17,665 readings never shown).
A timeout freed the window, pings and handshakes went round it, and a jammed node sent 2.7 times what a calm one did.

Published congestion control is for a few long flows. Ours are hundreds of flows of one datagram. A node gets a few answers a second, each
from another peer, and its fair share of a full channel is less than one datagram in a round trip. Links may lose 20% with no queue at all.
And a way may grow longer, which looks just like a queue: every drill does that, when its perfect set-up ends.

## Four controllers

All four sit behind one scheduler and one retry budget, and pool the delay of all answers, each against its own peer's least round trip.
We ran them on the mesh in `net/tests`, with 100 nodes on one channel of 3 Mbit/s: 20 s of calm chat, and then 10 s at 2.3 times what the channel can carry.
The last message would ideally wait about 12 s. Each cell is one run, and a run's p99 varies by a few seconds.

| | the rush: p99 in s, and share delivered, with a queue of 500 ms | 150 ms | 50 ms | p99 in ms of the first 20 s on a fair link | on a harsh one |
|---|---|---|---|---|---|
| A. The window is a function of the queue. Delay that lasts a second while nothing waits is distance. | 42, 94% | 47, 94% | 49, 94% | 184 | 6,113 |
| B. The same, with more patience, and unusual loss lowers the queue that is tolerated. | 27, 100% | 25, 100% | 43, 95% | 1,777 | 31,350 |
| C. Multiplicative decrease to a small fixed queue. Delay that outlasts two seconds of holding back is distance. | 19, 100% | 29, 100% | 50, 95% | 1,999 | 8,006 |
| **D. The window falls quickly to the one that fits the queue, and grows slowly.** | 16, 100% | 23, 100% | 24, 100% | 207 | 2,381 |

D's row is of later code, with the first five changes of the next section. In A, and in B and C at 50 ms, the channel was still offered 1.6 to 2.1 times its capacity 15 to 30 s after the rush.

- **A took queues for distance.** A node with a small share is often idle, so it concluded that the delay was not its doing.
- **B took distance for a queue,** and with the loss of a harsh link its window fell to nothing.
- **C was a good idea that needs a conductor.** A queue drains if all hold back *at once*. Each node tried at its own time, saw no change, and
  went blind. With true floors given, it managed every depth. It also starved whoever had once been slowed: calm chat makes short queues as
  often as a controlled overload does.
- **D** aims at a deeper queue the smaller its window is, as Swift (Kumar et al., 2020) does. That is what makes shares equal. It has no experiment. Delay that is at once
  16 times the floor is presumed to be another network, and any other is believed to be a queue for 6 s, or 30 while frames wait.

## What whole nodes added

| seen | change | after |
|---|---|---|
| In calm chat, one burst's delay timed out every copy of the next, and probes and relays followed: 470 KB/s where 130 would do. | Timeouts cover the tail of recent delays, and double for everyone while nothing is answered. | p99 of calm chat from 26 s to 0.4 |
| After a heal, a relay's eleven copies were paced over seconds, because backlog had shrunk the window. | Live frames run one message ahead of the pace, and keys three. Bulk pays it back, at up to four times its size. | `channel.toml`, p99 from 2.6 s to 2.1 |
| Windows were equal and duties were not: some relays held 45 KB while others idled. | A node's share grows with the live bytes that wait, up to eight times. | `rush.toml`, p99 from 24 and 27 s to 16 and 21 |
| A joiner's ledger waited behind live messages for ten seconds, which broke convergence. | Answers about keys have the class of keys. | kept on both seeds |
| Each hello began a pull anew before its turn came, so one node listed shelves for 100 s and never fetched. | A lead is followed for eight steps. | `harsh.toml`, p99 from about 10 s to 5.8 |
| Beside a healthy mesh, pings for the peers behind a full pipe came to 2.6 times that pipe, paid for by near peers' acks. | The last pings have an allowance of their own. | that pipe's p99, 15 to 30 s after a rush, from 16 s to 0.5 |
| Scans made a jammed node send 1.7 times what a calm one does. | While nobody at all is heard, all probes share 750 bytes a second. | `blackout.toml`, 0.96 times |

## What did not help

- Retrying as soon as a later datagram to *another* peer is answered, as RACK does within a flow: `main.toml`'s p99 went from 193 to 191 ms, and
  `rush.toml`'s from 15 and 19 s to 17 and 23.
- Halving the queue that is aimed at, and tripling the patience with requests: no gain on five seeds of `channel.toml` and three of `rush.toml`.
- Staying slow until loss is back to usual: a rush took 18 to 28 s in place of 12 to 19, at queues of 50 and 150 ms.
- No second copy for relays: `main.toml` took 1.65 times the floor in place of 1.75, and its p99 was 230 ms in place of 191. We kept the copy.

## What is left

- **A buffer under about 100 ms** overflows before its queue can steer a hundred nodes. Loss then holds the load near twice the capacity, and a rush drains
  in two to four times the ideal. At 20 ms, one run lost 1.3% of later pushes, which anti-entropy has to bring.
  In the first seconds of such a rush some peers are wrongly found to be down. Over six seeds the push delivered 99.4% to 100%, where its test asks for 99.5%.
- **A pipe that is offered many times its capacity** answers too little to be measured, and looks like a partition. See [paths](paths.md).
- **Thin channels with short buffers,** of a few hundred kbit/s for a dozen nodes, are where the swarm fails most: 37 of 1,200 seeds with groups of up to 30
  failed, 6 of them for good. There hellos and ledgers alone overflow a buffer of one or two datagrams. Longer waits under congestion, a larger
  budget and a smaller lead each mended some seeds and broke others.
- A link that loses over 30% each way is held to 2 KB/s a node, since it can't be told from a full one.

## Deep queues, and loss that is only loss

Each of these came from printing one lane's state through a failing seed. All are simulated.

| what we saw | the change | what it did |
|---|---|---|
| A queue of 2 s stood for 8 s before the window fell below what the node was using. Keys could then borrow 18 KB at a pace of 200 bytes a second. | A cut starts from what is being sent (RFC 7661), and nothing borrows more than two seconds' worth. | Retries in seed 7004043 fell from 11,366 to 2,134. It still agreed late. A rush now drains through a queue of 20 ms. |
| At 28% loss each way, half of all round trips fail, which was our mark of congestion. | The mark is 70%. | One lossy scenario failed on 22 of 150 seeds, and then on none of 300. |
| Jitter passed for a short, full queue until it had been learned. | Such a queue has to stand above three times the scatter. | A sender of 50 messages a second was told to wait on 21 of 40 seeds, and then on none. |
| After a node's own burst, its window kept falling while the queue drained. | It stays above what has lately been delivered, as in Westwood. | The median p99 on harsh went from 8.9 to 6.3 s. |
| Nearly half of all repeats were for lost acks. | On a bad link an ack goes twice, and a repeat once. | Air on harsh fell from 5.2 to 4.8 times the floor. |

**None of this moved the swarm much:** about one small seed in forty still fails. In those that we traced, the node's own overhead is more than a channel of 128 to 1,000 kbit/s carries.
A queue of 20 ms on a thin uplink still looks exactly like a lossy link.
