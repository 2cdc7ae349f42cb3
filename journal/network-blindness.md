# Queues that nodes could not see

**These changes to the network are [not merged](network-combined.md),** but for [a few](network-budget.md).

Why ten drawn fields broke `saved` or `agreement`. All figures are simulated, one run each, on seeds that were tuned on. [The manual](../docs/performance.md#field-networks) has fresh ones.
Any change moves one run's p99 up to twofold, so only larger differences mean much. "70 s" means that the load was cut there.

## The problem

**The first guess, that the two worst were faults of logic and no jams, was wrong.** They had the same p99 on two commits only because that was the length of the run.
`--tables` showed cells that were offered four times their air, and a scratch build counted each knock and frame by the line that sent it. There were four causes.

| cause | fields | what showed it |
|---|---|---|
| A queue passed for a split | 8510018, 8510036, 8520004 | Knocks were 110 to 390% of a cell. One message made a queue of 0.3 s, so the watch's knocks came late, each group on each node looked for company, and within half a second the queue was seconds long |
| A queue passed for the route | 8510036, 8310074, 8510025, 8610045 | The mean least round trip at home was 52, 69 and 720 ms, where the true ones were 4, 5 and about 150. One restarted node had 7.8 s. Such nodes do not brake |
| A node that had lost its disk never tried a relay | 8410015, 8520026, 8520042, and by their tables 8510043 and 8520038 | It sought only those who had used up their tries. At 25% loss that takes 14 each, and it dialled three at a time among dozens behind a cut |
| Keys fed their own jam | 8420003, 8610045, 8610014 | Every member fetched each passing head, some requests were answered three times, and all had had their turn to commit after 4.3 s: 128 commits for one burst |

## What each change gained

| change | without | with | on |
|---|---|---|---|
| A node in doubt seeks through relays after 4 s, asks those first whom it has found, and a relay keeps a probe while it looks for the peer. Not measured apart | Never sent | Sent | 8410015, 8520042 and 8520026. In the last the backlog's p99 fell from 119 to 42 s |
| Controls, no look for company behind a queue, and no echo counts as a way without loss. Not measured apart | 20,924 unshown in the whole run | None in a run of 30 s | 8510018 |
| Silent controls count as a queue. **Taken out again,** and the rows below were in part measured with it | 83,000 and 69,000 datagrams | 34,000 and 39,000 | `crowded-cell.toml`, two seeds, which had 204,000 and 162,000 at first |
| Soundings double only while nothing is heard | 34,000 and 39,000; 129 and 69 unshown | 21,000 and 23,000; none | The same |
| A rise of the route is taken back when losses follow it, and a young node believes one neighbour's shorter trip | Least trips of 52 and 69 ms; p99s of 55 and 100 s | 6 and 9 ms; 20 and 74 s | 8510025; 45 s of 8610045 |
| Onlookers fetch keys once in 3 s behind a queue | 24 s | 14 s | 45 s of 8610014. Its heal stayed at 18 s |
| Turns to commit have no cap behind a queue | A heal of 21 s | 19 s | The same. Noise |
| Requests that overlap wait for each other, and an answer gets 8 s behind a queue | 28 s; 47 s | 14 s; 55 s | The same; 8510025. Unclear |
| On shared air a relay behind a queue does not fold, and has a window by its readers | 24 s; 76 s | 20 s; 74 s | 8510025; 45 s of 8610045. **No clear gain.** While the least trips were still wrong it was worse: 26 s against 55 |
| A duty that comes back from further down is taken back, and heads tip each other for 16 s after a new map. Not measured apart | 7.9, 5.7, 5.4, 5.3, 5.7 s | 0.6, 3.4, 4.5, 7.3, 27 s | Five rows and stars of sites. The last had 6.5 s in the next build. Unclear |

Not measured alone: no queries for receipts while the copies stand in a queue (they had been 3,200 for 700 messages); sessions warmed eight at a time, and not while listening;
rarer rounds and no checks by lot behind a queue; a first trip of over 3.2 s is no route; losses in streams count against a longer route; a joiner labels nobody until it is sorted.

## What failed

| tried | result |
|---|---|
| Blindness only while two addresses are heard in each second | In a hard jam a node hears about one datagram a second. `crowded-cell.toml` still left 743 unshown |
| The same caution on every network | The lossy tail of 6 took 5.8 s in the mean of 24 seeds, and 5.1 without the ramp. It now holds only where air may be shared |
| No inferred queue among fewer than 32 known people | Those in small groups alone know 20, and sent the most. 66 to 275 unshown on four seeds, from 0 to 2 |
| Taking any first trip of over 1.6 s for a queue | It was raised to 3.2 s for the sake of very long links, though the test that prompted that had another cause |
| Taking silent controls for a queue | After a one-way split nothing tested the guess again. `hub-full-of-relayed-handshakes.toml` broke on 5 of 6 seeds, against 1 before and 2 without it. But without it `crowded-cell.toml` leaves 17 to 226 unshown on three seeds |
| Turning a sender away eight times later where much is lost and no queue stands | The sender on a link that reorders and loses was still turned away. Not kept |

## What is left

1. **A storm of updates on a slow cell with a short queue** takes 30 s and more to settle. Each commit costs a reader three more exchanges, and the senior's line is as slow as anyone's.
2. **A deep queue hides its load.** Each datagram within a cell is four crossings with its answer, so a crowd has sent 10 s of work before any ack is late. `crowded-cell.toml` still has a p99 of about 40 s, and leaves readings unshown.
3. A tight cell is 85% full with no fault at all, and acks are a quarter of that. So any backlog takes minutes.
4. A whole site can miss a message while the map still leads over a cut, and waits 5 to 8 s for a round. That sets the p99 of most rows and stars.
