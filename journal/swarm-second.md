# The swarm against the second design

The goal is that of 100,000 new small seeds none is wrong or stuck, and at most ten are late. **It is missed by far: about one seed in thirty-five fails.**
This file says what was cured, what is left, and what was tried in vain.

| new seeds | wrong | stuck | late | late, with pipes or uplinks |
|---|---|---|---|---|
| 8,000 small ones, from 4000000 and 5000000 | 2 | 42 | 125 | 60 |
| 300 of 25 to 60 members, from 3000000, a few commits earlier | 0 | 7 | 23 | 9 |

*Stuck* means not right after a minute. Those that we traced were still moving. Two of the 42 have a message that was never sent.

## Cured

**A restored node sealed for someone whom it had removed.** It had heard others who were restored with it, and after 4 s stopped waiting for the one member who
knew of the removal. In a small group it now waits up to 20 s for anyone who is merely slow. Commits still wait only 4 s.

Our first version took "not down" for "slow", and still failed all twelve seeds of `witness-is-merely-slow.toml`. The failure detector twice gave up on the witness,
whose way is sixty times as long as the others', although its hello had come. A member from whom anything has lately come is now slow too, and all twelve pass.

The limit is still a hole. Seed 206 wipes most of a group of 34 on slow processors and a lossy channel, and a node sealed when its 20 s were up. So did one in 4002198, 31 s after its start, in a jam. Without a limit, any member
could silence a restarted node for good, by acknowledging its hellos and never answering. A group of over 37 hears only four.

Seeds 15961 and 54262 restore most of a large group, in a jam, and nodes sealed for a removed member after 4 s. A large group now waits up to 20 s for its successors too, while it has heard only other
listeners. That cured one group of 15961, and **both seeds still fail**. Waiting for everyone who had been greeted only put the failures off until the 20 s were up, and took the p99 of `blackout.toml` from 0.4 s to 16 s.

**A frame that was said again went to the back of the line.** A request that is repeated more often than the queue drains would never leave. We found this by reading, and
no count of seeds shows it.

## What is left

| class | examples | what we saw |
|---|---|---|
| A shared channel or uplink of 128 to 600 kbit/s that stays full after the load | 50, 88, 123, 257, 327 | Most failures. One in eleven seeds with a shared channel fails. With a short queue a third to a half of all datagrams is dropped, while the senders' pace is often ten times their share. |
| A loss of 23 to 30% is taken for congestion | 30401, 30202, first swarm's 164 | No queue drops anything, and yet the nodes throttle themselves. Each relay on the way adds to the loss. |
| A peer behind two lossy relays is not found again | 75 | It was down for 53 s. One probe in eight can be answered. |
| A wrong roster at the end of a jam of a minute | 1000386, 1003942, 4002732 | In the first, some were still in an old epoch. In the second, a removal was carried out that its starter, who was out, had called refused. The third was not traced. |
| A quiet node does not know that it is cut off | 1892 | It alone could reach a wiped member, at whom it does not knock. |
| A started node has nobody in reach whom its ledger seats | 30088 | It may not seal. Its only neighbour joined later, and knew only its old address. |

## Tried in vain

A join costs a group of twelve four times what a refresh does, since the joiner's leaf goes round by gossip, and hellos are the most numerous frames in every jam. So we
expected that sending less would cure the first class. All rows are the same 1,500 seeds from 30000 on, over a few commits.

| change | failed |
|---|---|
| none | 37, 37 |
| *Sending less:* a pace for hellos, no hello repeated within a second, fewer shortcuts, exact landmarks, pages that follow the pace, more patience with answers, no surveys in small groups | 39 |
| That, and leaves and updates pushed to all, and accounts with outsiders put off during a storm. This cut the hellos of a join from 126 to 68 | 38 |
| That, and more tolerance of loss, and a larger retry budget | 36 |
| Hellos behind requests for keys, in two ways | 42, 42 |
| Hellos behind requests, leaves pushed, more tolerance of loss, and a larger retry budget | 33 |

None of it was kept. Raising only `INTOLERABLE_LOSS`, from 0.5 to 0.7, took 4,000 new seeds from 128 failures to 110, and those with heavy loss from 65 to 49.
It also has the sender's own test of a rush fail at an earlier assertion, with a queue of 20 ms.

A controller that backs off harder, and comes back more slowly, made 33 hard seeds worse: the mean time to agree went from 12 s to 26 s.

**Wrong guess:** on seeds that had failed, putting hellos behind requests cut the failures from 68 of 108 runs to between 48 and 58. On new seeds it gained nothing. Seeds that are
picked for failing get better under almost any change, so only new ones can judge it.

These networks are fair if key changes, at 500 bytes a member, take a third of the ten seconds. In seed 50 a key change cost about 4 KB a member before any retry, much of it
ledgers fetched from peers who had other parts of a storm. We think that the cure lies there, and not in any pace.
