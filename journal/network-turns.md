# Turns at fetching from abroad

**Deleted, for want of any gain.** [The patch](turns.patch) applies to the commit that added it. All figures are simulated.

## The problem

After a restart every member of a site hears from abroad, and most of what it fetches [has crossed already](network-sites.md). Leads were left to the head for a time drawn by lot. In a jam a page of 32 kB takes 10 to 20 s, so every such time ran out.

## The design

The head of a place keeps one turn for keys, one for messages, and one for the messages of those without a seat. A holder first compares with the last one who brought something.

| option | |
|---|---|
| Only the head fetches, and members refer their leads to it | Only reasoned about. It would have to greet hundreds, and can't fetch what it may not read |
| A turn for each topic | Only reasoned about. One change of keys touches four topics, and each would cost a round at home |
| A turn for each link, taken along the trunks | Not built. It would also stop two cells of a base from fetching the same, but the asking itself would cross the link |
| **A turn for each place and subject** | Built |

## What each change gained

Tuned on four files of 130 nodes, with 50 behind 340 kbit/s and four cells at the base. For 23 s the site is without power or cut off. The queue holds 80 ms.
*Again* is the link's seconds for answers that had crossed, by the meter's [first count](network-meters.md), which is too high after a restart. Each row adds to the last. Only *again* is steady enough to read: on one build the heal's p99 ranges from 0.3 to 7 s with the seed.

| | restart: again; p99, s | runs | heal: again; p99, s | runs |
|---|---|--:|---|--:|
| Switch off | 12.2; 49 | 2 | 2.7; 1.3 | 6 |
| Turns, given up after 4 to 16 s without progress | 14.6; 55 | 1 | 2.8; 6.6 | 1 |
| 30 s where a node sees a jam, and reminders that show a silence | 6.5; 40 | 1 | 2.0; 4.2 | 1 |
| Leads to the silent and to outsiders need a turn too | 6.0; 43 | 1 | 2.3; 1.4 | 3 |
| The head takes the turn at once, and requests go as live traffic | 10.1; 46 | 2 | 1.9; 2.6 | 6 |
| Nobody gets the turn while the head has a lead | 8.6; 40 | 2 | 1.9; 1.9 | 6 |
| A late listing gives no right to go on, and a late answer keeps the turn | 15.1; 48 | 2 | 1.8; 2.5 | 6 |
| **30 s always, and an ousted holder is told** | **4.9; 43** | 3 | 2.1; 1.8 | 6 |

The two rows of the head also had a trial that was dropped, below. Behind a queue of 2.7 s the restart went from 3.4 to 1.3, in one run.

Two more changes came from a test in which 18 restart behind 128 kbit/s. Its figure is the share of what was fetched that had crossed, on three seeds, by the present count.

| | |
|---|---|
| Switch off | 0.83, 0.60, 0.69 |
| As above | 0.31 on each: the holder itself asked a second peer after 8 s |
| An answer that keeps arriving from abroad has 30 s | Under 0.25 on two, and 0.31 on one: the deputy went without a turn |
| The deputy waits while backlog comes round | Under 0.25 on each. On eight seeds of a like scenario, a build earlier, nothing crossed twice |

## On new seeds: no gain that shows

Twelve of each generator from 58200000, one run each, off → on. They are small, since processor time was short. The p99 is a geometric mean, and *again* a mean over all uplinks and pipes, by the present count.

| | p99, s | again, s | held |
|---|---|---|---|
| `sites.py --nodes 130..200` | 0.97 → 0.91 | 1.1 → 0.8 | 11 → 11 |
| `fields.py --nodes 80..150` | 1.85 → 1.96 | 0.8 → 0.8 | 11 → 11 |

Nothing was left unshown. Single runs went both ways: the worst were field 58200001, from 25 to 44 s, and site 58200008, from 4.1 to 7.1 s. Neither was traced.
Second copies took 1 to 2% of these links' time even with the switch off. The only clear gain is on the mass restarts that it was tuned on.

With the switch on, `seam::`, 91 of the attacks on the network and some 70 other simulated tests passed, and none failed. The rest of the suite, the swarm and real processes were not run with it.

## With inquiries on, at full size: none either

The first 32 of `sites.py --nodes 200..700` from 62500000 that have a restart, one run each. Three ran out of time on one side or both, and are left out.

| 29 sites | off | on |
|---|---|---|
| held | 26 | 26 |
| p99, s: geometric mean; ninth of ten | 0.50; 1.2 | 0.49; 0.9 |
| worst cell: the same | 1.12; 3.4 | 1.25; 3.6 |
| worst cell under 2 s | 22 | 20 |

62500016 and 62500022 broke `convergence` either way, 62500001 only without turns, and 62500008 only with them. That does not pay for 800 lines.

## What failed, and wrong guesses

- **Any timer short of the bound on a liar.** The first build doubled what crossed again on `sites.py` seed 16, from 14.7 s to 29.7. It was then stretched for nodes that see a jam, but behind a short queue most see none.
- **That fewer second copies would show in the p99.** They are at most a sixth of the link's time after a restart, and the p99 there is the senders' wait for the listening.
- **Not yielding to keys,** since only one request is open. Tried with three other changes, the heal's p99 was 3.4 s against 1.4, and with the switch off, beside the last trial below, 7.2 against 0.3 in one run. Yet after a heal the head often asks for nothing for 15 s, since any churn prolongs that yield.
- **Holding a page back while the latest messages are fetched.** It changed nothing in the test above, and was dropped.
- **Asking for an epoch without its roster three times first.** After a heal a head is sent rosters of 6 to 9 kB that its ledger would give it a moment later. This hid them, but delays the epochs that need one, and was dropped.

## What is left

1. **After a heal the second copies are mostly of different places:** each cell of a base fetches the site's backlog, and a turn for each place can't stop that. So the wait off the trunks stays, and is still a timer.
2. **Whole ledgers of 37 kB cross after a heal,** probably one for each joiner. Three were a fifth of all that was fetched on seed 3.
3. **A head who answers and gives no turn** holds a member's messages back for 60 s and its keys for 4 to 8 s, unless the deputy has a lead of its own. Before, that was up to 33 s by lot, and longer in a jam.
