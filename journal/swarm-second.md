# The swarm against the second design

The goal is that of 100,000 new small seeds none is wrong or stuck, and at most ten are late. **It is missed by far: about one seed in forty fails.**
This file says what was cured, what is left, and what was tried in vain.

## Cured

**A restored node sealed for someone whom it had removed.** It had heard others who were restored with it, and after 4 s stopped waiting for the one member who
knew of the removal. In a small group it now waits up to 20 s for anyone who is merely slow. Commits still wait only 4 s.

Our first version took "not down" for "slow", and still failed all twelve seeds of `witness-is-merely-slow.toml`. The failure detector twice gave up on the witness,
whose way is sixty times as long as the others', although its hello had come. A member from whom anything has lately come is now slow too, and all twelve pass.

The limit is still a hole. Seed 206 wipes most of a group of 34 on slow processors and a lossy channel, and a node sealed when its 20 s were up. Without a limit, any member
could silence a restarted node for good, by acknowledging its hellos and never answering. A group of over 37 still hears only four.

**A frame that was said again went to the back of the line.** A request that is repeated more often than the queue drains would never leave. We found this by reading, and
no count of seeds shows it.

## What is left

| class | examples | what we saw |
|---|---|---|
| A shared channel or uplink of 128 to 600 kbit/s that stays full after the load | 50, 88, 123, 257, 327 | Most failures. One in eleven seeds with a shared channel fails. With a short queue a third to a half of all datagrams is dropped, while the senders' pace is often ten times their share. |
| A loss of 23 to 30% is taken for congestion | 30401, 30202, first swarm's 164 | No queue drops anything, and yet the nodes throttle themselves. Each relay on the way adds to the loss. |
| A peer behind two lossy relays is not found again | 75 | It was down for 53 s. One probe in eight can be answered. |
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

None of it was kept. A controller that backs off harder, and comes back more slowly, made 33 hard seeds worse: the mean time to agree went from 12 s to 26 s.

**Wrong guess:** on seeds that had failed, putting hellos behind requests cut the failures from 68 of 108 runs to between 48 and 58. On new seeds it gained nothing. Seeds that are
picked for failing get better under almost any change, so only new ones can judge it.

These networks are fair if key changes, at 500 bytes a member, take a third of the ten seconds. In seed 50 a key change cost about 4 KB a member before any retry, much of it
ledgers fetched from peers who had other parts of a storm. We think that the cure lies there, and not in any pace.
