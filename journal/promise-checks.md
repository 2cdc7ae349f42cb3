# Checking the promises: what held, and what broke?

[outside/promises](../outside/promises/README.md) judges real processes against [a list](../outside/promises/PROMISES.md). Each pass is made by someone who wrote none of the fixes,
on new seeds, and every run counts. *Unusable* is no pass. A seed does not fix a run's timing, so one run of a profile says little about a rare bug. Each pass has a row here, and a section below.

```sh
cargo build --release -p tidewater && python3 outside/promises/check.py --profile all --seed SEED
```

| commit | seeds | runs | held | broke | unusable |
|---|---|---|---|---|---|
| [cd740aa](#cd740aa) | various | 111 | 61 | 45 | 5 |
| [2b7566e](#2b7566e) | 101 | 24 | 20 | 4 | 0 |
| [7619206](#7619206) | 301 to 303 | 72 | 64 | 8 | 0 |
| [8fe3c99](#8fe3c99) | 401 | 27 | 21 | 4 | 2 |
| [276687e2](#276687e2) | 501 | 24 | 23 | 1, by the judge's own error | 0 |
| [17a904a6](#17a904a6) | 601 | 24 | 20 | 2 | 2 |
| [53993a9f](#53993a9f) | 701 | 24 | 20 | 3, one by the judge's own error | 1 |
| [03c35f61](#03c35f61) | 801 | 24 | 22 | 2 | 0 |
| [3e502de3](#3e502de3) | 901 | 24 | 22 | 2 | 0 |
| [e140cfbb](#e140cfbb) | 1001 to 1003 | 72 | 64 | 7, one by the judge's own error | 1 |
| [e616c1ed](#e616c1ed) | 1101, and 1102 in part | 40 | 35 | 5, one by the judge's own error | 0, but one that broke is also marked so |
| [35496707](#35496707) | 4101, and six profiles to 4105 | 48 | 42 | 3 | 3, and one that broke is also marked so |
| [2c9f3da2](#2c9f3da2) | 4201 | 24 | 20 | 3 | 1, and one that broke is also marked so |

## cd740aa

The profiles grew while these runs were made, and every record was judged again by the final judge. They had 107,829 messages, 50,066 updates, 3,529 kills, 868 restores and 836 wipes.

| promise | what broke | where, and how often |
|---|---|---|
| 9 | A restored or wiped sender wrote to someone whom it had removed, who read it | `restore` and `restore-large`, 8 of 8 |
| 12 | Such a sender's messages were shown out of order, on sound links | `order`, 4 of 4; 21 runs in all, with every broken one of `large`, `harsh` and `dense` |
| 6, 7, 9 | Members who had been away were stranded for good, and formed a second group with removed ones | `turnover`, 4 of 5 |
| 6, 7, 16 | After a long split the group did not settle, ended as two, or nodes removed people unasked | `schism`, 9 of 16 |
| 25 | A wiped member marked an honest member's messages `after_removal` | `turnover`, 1 of 5 |
| 14 | A leave stayed pending for good | `schism`, 2 of 16 |
| 7 | Agreement took over ten seconds, and up to 26.7 | `single`, 4 of 4; `thread`, 2 of 3; `thin`, 4 of 7; `restore-large`, 1 of 4 |

`storm`, `late`, `catch-up`, `crash`, `small`, `split`, `absence`, `stale`, `leave`, `disk`, `expiry` and `revocation` held in every usable run.

## 2b7566e

The first version of the fixes. Every profile ran once, on seed 101, in 14 minutes on ten cores. They had 22,294 messages, 10,074 updates, 879 kills, 248 restores and 187 wipes.
`pass-over` is new. On cd740aa its one run broke promises 9 and 12.

| profile | result | what broke |
|---|---|---|
| `split` | **broke** 6 | At the heal, nodes signed four removals that no client had asked for. In the three that we traced, the node had removed that person's first seat during the split, and now ended a later one that the other side had given. **This is new:** it held in 6 of 6 on cd740aa |
| `dense` | **broke** 6 | One such removal, in a pool of seven with no schism. **This is new** too |
| `schism` | **broke** 6, 7 and 14 | A group ended as two, of 16 and 12. Six removals were unasked. Three updates were called applied by starters who are out, and had no effect. The commits did end |
| `thin` | **broke** 7 | One member of 27 agreed after 10.8 s, at 512 kbit/s and 10% loss, after a burst of talk |
| `single` | held | Only just: its slowest agreement took 10.0 s |
| `small`, `large`, `storm`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `thread`, `harsh`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `expiry`, `revocation` | held | The slowest agreement took 6.9 s, and the slowest catch-up 4.1 s, where cd740aa's had taken 1.0 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 5,023 |
| the reader's key was revoked | 591 |
| every disk that held a message was taken; stayed ahead behind such a one. In `turnover`, five saved messages whose holders were all wiped | 60; 5 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps, all in `pass-over` | 4; 8 |
| everyone in the group was out | 1 |

## 7619206

After the last of those fixes. Every profile ran on seeds 301, 302 and 303, in 13 minutes on 24 cores. They had 65,738 messages, 22,711 updates, 2,410 kills, 586 restores and 497 wipes.
For part of the first seed the cores were nearly full, though no run was unusable. No promise about loss, secrecy or order broke, beyond the excuses below.

| profile | held | broke | what broke |
|---|---|---|---|
| `schism` | 1 | **2** | Promise 6. During a schism, [nodes removed people unasked](bugs/bug-a-schism-removes-people-unasked.md): 7 times on seed 302, and 11 on 303. One and two of those stood. Every group ended as one |
| `single` | 0 | **3** | Promise 7. In one round of each run, [a member with one link](bugs/bug-a-member-with-one-link-agrees-late.md) was late: 14.2, 11.7 and 10.2 s on seeds 301, 302 and 303 |
| `thin` | 0 | **3** | Promise 7. [The channel jammed](bugs/bug-small-groups-jam-on-short-queues.md). Seed 301 was late four times (17.6, 11.5, 40.0 and 62.4 s), 302 three times (18.0, 19.4 and 41.4 s), and 303 once (12.6 s) |
| `small`, `large`, `storm`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `dense`, `thread`, `harsh`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `expiry`, `revocation` | 3 each | 0 | The slowest agreement took 8.9 s, in `harsh`, and the slowest catch-up 6.8 s |

All three seeds of `thin` drew 256 kbit/s and a queue of 0.5 s. For comparison, cd740aa ran once on each. Its slowest agreements took 50.9, 106.1 and 8.8 s, so the jam is old, and these runs show no clear change. They are not counted above.

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 17,507 |
| the reader's key was revoked; a revoked key was given what its thief's puppet held | 1,669; 5 |
| every disk that held a message was taken. These are the readers of one saved message in `turnover`, seed 303, whose seven holders were all wiped within 46 s | 9 |
| stayed ahead behind a lost message. In `small`, seed 303, three that were never saved went with their sender's disk | 124 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 22 steps | 11; 22 |
| everyone in the group was out | 3 |

## 8fe3c99

Every profile ran once, on seed 401, in 15 minutes on ten cores. They had 21,933 messages, 8,863 updates, 866 kills, 243 restores and 167 wipes. For part of the time a build shared those cores, at the lowest priority.
The checker was first [compared with the frozen one](changed-tests.md#a-second-reading-of-the-rest). No promise about secrecy or order broke, beyond the excuses below.

| profile | result | what broke |
|---|---|---|
| `schism` | **broke** 2, 6 and 7 | A group [ended as two](bugs/bug-a-long-split-ends-in-a-schism.md), of 19 and 9, and its sides took 16.9 s to settle, though some node waited 6.6 s for a core in a heal. Nodes [removed people unasked](bugs/bug-a-schism-removes-people-unasked.md) 22 times. One member [still lacked saved messages](bugs/bug-messages-cross-a-schism-late.md) at the end: 6 were never shown, and 22 only offered ahead. **No earlier pass had that** |
| `single` | **broke** 7 | In one round, [a member with one link](bugs/bug-a-member-with-one-link-agrees-late.md) and its neighbour agreed after up to 10.6 s |
| `harsh` | **broke** 7 | At 25% loss, [a joiner of a group of five](bugs/bug-a-joiner-on-a-lossy-link-enters-late.md) entered its epoch 11.5 s after a heal. It had held in all four runs since the fixes |
| `thin` | held | This seed drew 1,000 kbit/s, where the three that jammed drew 256. So it says nothing of that jam |
| `small`, `large`, `storm`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `dense`, `thread`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `expiry`, `revocation` | held | The slowest agreement took 8.4 s, in `split`, and the slowest catch-up 4.3 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 5,871 |
| the reader's key was revoked | 620 |
| stayed ahead behind a lost message. In `dense`, seven that were never saved went with their senders' disks | 229 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps, all in `pass-over` | 4; 8 |
| everyone in the group was out | 1 |

`schism` then ran three more times on that seed, with a drain of 200 s, to see whether such messages come at all. The three shared six cores, which was too few: two runs were unusable, and ended as one group.
The third **broke** 6 and 7. It ended as two, of 28 and 5, with 29 unasked removals, and took 35.3 s to settle while nodes waited for cores. Every message came, the last 104 s after the heal.

### Slow cells, on real processes

[The brake](bugs/bug-a-thin-link-stayed-jammed.md) had only been simulated. Here the drill ran each seed both ways, and every run counts. The relay was late by under 0.3 ms at its 99th percentile.
Every message was shown and saved in every run, and only `convergence` broke. Each list is of seeds 401, 402 and 403, and `short-queues` ran on the first alone.

| scenario | run as | broke | the heal took, s | shown, p99, s | air, MB |
|---|---|---|---|---|---|
| `slow-cell` | processes | **403**, three times | | 8.8, 17.3, 30.1 | 7.6, 9.3, 12.4 |
| | simulated | none | | 12.9, 13.6, 4.6 | 8.2, 6.1, 5.1 |
| `slow-cell-heals` | processes | **401** | 10.2, 4.1, 9.3 | 21.4, 5.1, 14.9 | 20.9, 16.4, 21.5 |
| | simulated | none | 6.2, 7.4, 6.1 | 16.3, 7.6, 9.4 | 17.7, 14.5, 14.3 |
| `deep-cell-heals` | processes | none | 5.4, 5.0, 7.8 | 3.2, 7.9, 8.3 | 13.5, 14.3, 14.5 |
| | simulated | none | 3.8, 6.5, 6.2 | 11.4, 8.3, 4.3 | 12.8, 15.9, 13.0 |
| `short-queues` | processes | **401** | 62.9 | 67.2 | 112 |
| | simulated | **401** | 63.0 | 67.1 | 105 |

**The simulator seems to flatter the first two.** Real nodes used more air in five pairs of six. In the three pairs that differ most, they sent two to five times as much in the first second of the load, and three to six times as much in retries.
Their set-up took 5 to 10 s, not 3, so what is left of it may be what first fills the slow cell. That was not traced.

## 276687e2

Every profile ran once, on seed 501, in 14 minutes on ten cores. They had 22,054 messages, 7,679 updates, 921 kills, 292 restores and 173 wipes. Up to 150 other nodes shared those cores, at a lower priority.
No run was unusable, and none was repeated.

| profile | result | what broke |
|---|---|---|
| `dense` | **broke** 1, 7 and 19, **by an error of the judge** | `saved_too_early` 17 times, `agreed_late` twice and `step_back` twice, in one group. After a kill the disk is read by starting a node on a copy, and that start adds events of its own. The judge took four of those for the real disk's, and so dated 40 s of one node's later events back to that kill. With [that](bugs/bug-the-check-dated-events-by-a-copy.md) mended, the same record holds, and its slowest agreement took 2.7 s |
| `thin` | held | This seed drew 1,000 kbit/s again. So it says nothing of the jam at 256 |
| `schism` | held | This seed drew 0.7 updates a second, and no node reported a schism. So it says nothing of those |
| `small`, `large`, `storm`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `single`, `thread`, `harsh`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `expiry`, `revocation` | held | The slowest agreement took 9.0 s, in `harsh` at 25% loss, and the slowest catch-up 6.1 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 6,628 |
| the reader's key was revoked | 582 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps | 4; 8 |
| everyone in the group was out | 1 |

## 17a904a6

Every profile was started once, on seed 601, on 26 cores. The pass was stopped for time after seven minutes, when 22 of the 24 had ended: 19 held, 1 broke, and 2 were unusable. None of those was repeated.
Those 22 had 21,207 messages, 6,829 updates, 771 kills, 180 restores and 164 wipes. No promise about loss, secrecy or order broke, beyond the excuses below.

| profile | result | what broke |
|---|---|---|
| `harsh` | **broke** 7 | At 35% loss, two groups agreed late five times in three heals, after 14.5 to 27.8 s. It looks like the [known issue](../docs/known-issues.md) of very lossy channels, but is slower than the 20 s given there, and was not traced. Up to 17 members differed, so it is more than [a late joiner](bugs/bug-a-joiner-on-a-lossy-link-enters-late.md). The judge also marked the run unusable, for a sixth wait, of 11.4 s. Nodes waited at most 1.7 s for cores in a heal, which does not explain the five |
| `storm` | **unusable** | A heal took 12.2 s, in which nodes waited 9.5 s for cores. So it says nothing of the ten seconds |
| `schism` | **unusable** | Heals took 10.9 and 16.3 s, in which nodes waited 7.2 and 9.5 s for cores. So it says nothing of the ten seconds either |
| `thin` | **broke** 7 | It was stopped before its end, and then run once more, beside the tests. At 256 kbit/s [the channel jammed](bugs/bug-small-groups-jam-on-short-queues.md), and agreement took 20.8, 28.1 and 41.8 s |
| `expiry` | held | It too was stopped, and run once more. These two are not in the other figures here |
| `small`, `large`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `dense`, `single`, `thread`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `revocation` | held | The slowest agreement took 4.5 s, in `split`, and the slowest catch-up 3.5 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 19,023 |
| the reader's key was revoked; a revoked key was given what its thief's puppet held | 629; 7 |
| stayed ahead behind a message that expired or whose every disk was taken, all in `dense` | 291 |
| sealed for someone whose removal no disk held, all in `dense` | 6 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps | 4; 8 |
| everyone in the group was out | 1 |

## 53993a9f

Every profile ran once, on seed 701, in 15 minutes on ten cores, and none was repeated. They had 21,486 messages, 8,050 updates, 770 kills, 185 restores and 168 wipes.
For some minutes the cores were not fully available: one sample had 12 to 56% of their time stolen. No promise about loss, secrecy or order broke, beyond the excuses below.

| profile | result | what broke |
|---|---|---|
| `harsh` | **broke** 7 | At 25% loss, after a one-way split, groups of 38 and 15 agreed after 15.2 and 21.6 s. No node waited for a core. In the smaller one, a removal from the side that was cut off was committed 10 s after the heal, and that commit took 11.6 s to reach everyone. It looks like the [known issue](../docs/known-issues.md) of very lossy channels, and was not traced further. The judge also marked the run unusable, for two later heals of 15.6 and 11.8 s, in which nodes waited 6.0 and 6.4 s for cores |
| `thin` | **broke** 7 | At 256 kbit/s [the channel jammed](bugs/bug-small-groups-jam-on-short-queues.md) after each of three bursts of talk, and agreement took 14.3, 12.1 and 10.8 s. This seed drew a queue of 2 s, so it does not take a short one |
| `expiry` | **broke** 16, **by an error of the judge** | `never_settled` once. A group whose messages expire commits by the clock, here every 22 s. One such commit came 1.2 s after the run's end, while events were still being recorded. The judge allows for those commits only up to the end, and counts changes beyond it. No seat had changed, and all ten members entered that epoch within 0.2 s. Without that one epoch's events, the same record holds |
| `split` | **unusable** | Heals took 10.1 and 16.9 s, in which nodes waited 5.8 and 8.5 s for cores. So it says nothing of the ten seconds. No other clause broke |
| `schism` | held | This seed drew 6 updates a second. Nodes reported a schism, and both groups ended as one. The slowest agreement took 6.0 s |
| `small`, `large`, `storm`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `dense`, `single`, `thread`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `revocation` | held | The slowest agreement took 5.4 s, in `single`, and the slowest catch-up 4.0 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 12,833 |
| the reader's key was revoked; a revoked key was given what its thief's puppet held | 558; 4 |
| out of order, when no disk held the earlier message. These are the readers of one in `dense`, which waited unsealed in a backup while its sender wrote on another disk. They were given it as `late` | 4 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps | 4; 8 |
| everyone in the group was out | 1 |

## 03c35f61

Every profile ran once, on seed 801, in 14 minutes on ten cores. They had 22,243 messages, 10,376 updates, 873 kills, 253 restores and 180 wipes.
No run was unusable, and none was repeated. No promise about loss, secrecy or order broke, beyond the excuses below.

| profile | result | what broke |
|---|---|---|
| `harsh` | **broke** 7 | At 25% loss, after a one-way split, a group of 38 agreed after 10.9 s. The last winning commit came 4.6 s after the heal, and all but one had it by 7.0 s. That one stayed in an epoch from the split, though it was running. Nodes waited at most 0.4 s for cores. It looks like the [known issue](../docs/known-issues.md) of very lossy channels, and was not traced further |
| `dense` | **broke** 7 | A group of seven [ended as two](bugs/bug-a-long-split-ends-in-a-schism.md), of 4 and 3. **That split lasted only 8.6 s**, so it does not take a long one. Users asked for eight removals in it, and each of the two groups lists all of the other as removed. All seven said `schism` within 3.1 s of the heal |
| `thin` | held | This seed drew 1,000 kbit/s and a queue of 2 s. So it says nothing of the jam at 256 |
| `catch-up` | held | Narrowly: the slowest catch-up took 9.3 s of the ten, where the last pass had 4.0 s. Nodes hardly waited for cores in its heals. That was not traced |
| `schism` | held | One node reported a schism, and no group ended as two. The slowest agreement took 4.0 s |
| `small`, `large`, `storm`, `late`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `single`, `thread`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `expiry`, `revocation` | held | The slowest agreement took 7.7 s, in `storm`, where nodes waited up to 4.8 s for cores in a heal |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 9,706 |
| the reader's key was revoked | 533 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps | 4; 8 |
| everyone in the group was out | 1 |

## 3e502de3

Every profile ran once, on seed 901, in 14 minutes on ten cores. They had 21,758 messages, 8,941 updates, 840 kills, 215 restores and 179 wipes.
No run was unusable, and none was repeated. No promise about the loss, secrecy or order of messages broke, beyond the excuses below. Each finding is the system's, not the judge's.

| profile | result | what broke |
|---|---|---|
| `schism` | **broke** 15 | `settled_removal_lost` once, after a split of 114 s at 3 updates a second. Node 11 removed node 1, was told that it was settled, and was then restored. After the heal node 1 is a member on node 11's side, by an earlier invitation from across the split. **Nobody was given `removal_fell` or `removal_missed` for it.** Of the 28 others in that epoch, 16 had a question about node 1, among them all who had logged the removal. The other 12 had none. The cause was not traced |
| | **broke** 7 and 14 | The same group [ended as two](bugs/bug-a-long-split-ends-in-a-schism.md), of 29 and 6, and both said `schism`. The larger still lists three of the smaller. That gave `schism`, `never_agreed`, and `agreed_late` twice. Three removals and a join by one of those three are called applied, and do not hold in the larger: `untrue_word` four times. These are [known issues](../docs/known-issues.md) |
| | **broke** 7 | The run's other group agreed 20.1 s after the heal. Its last epoch was made by 4.7 s, but members were still learning that they were out. Nodes waited up to 7.0 s for cores in a heal. That was not traced further |
| `harsh` | **broke** 7 | At 25% loss, with no split, eight updates at once took a group of 38 11.9 s to agree on. The last winning commit came after 6.6 s, and took 5.4 s to reach everyone. Nodes waited at most 0.3 s for cores. It looks like the [known issue](../docs/known-issues.md) of very lossy channels |
| `thin` | held | The slowest agreement took 8.6 s. This seed drew 512 kbit/s and a queue of 0.2 s. So it says nothing of the jam at 256 |
| `catch-up` | held | The slowest catch-up took 5.8 s, where the last pass had 9.3 s |
| `small`, `large`, `storm`, `late`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `dense`, `single`, `thread`, `absence`, `turnover`, `stale`, `leave`, `crash`, `disk`, `expiry`, `revocation` | held | The slowest agreement took 7.1 s, in `storm`, where nodes waited up to 3.7 s for cores in a heal |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 10,910 |
| the reader's key was revoked | 596 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 8 steps | 4; 8 |
| everyone in the group was out | 1 |

## e140cfbb

Every profile ran on seeds 1001, 1002 and 1003, in 42 minutes on ten cores, and none was repeated. They had 65,529 messages, 26,853 updates, 2,550 kills, 664 restores and 553 wipes.
No promise about the loss, secrecy or order of messages broke, beyond the excuses below and the judge's error.

| profile | held | broke | what broke |
|---|---|---|---|
| `schism` | 2 | **1** | Promise 15, on seed 1001, after a split of 113 s. [Two settled removals fell](bugs/bug-a-settled-removal-fell-in-a-schism.md) when twelve members went over to the other side's ledger, in which both people had seats. Those who had held them had a question. Ten others had none, and **nobody was given `removal_fell` or `removal_missed` for them** |
| | | | Promises 7 and 14, in the same run. Both groups [ended as two](bugs/bug-a-long-split-ends-in-a-schism.md). In one the larger side still lists four of the smaller, and five removals by members of the smaller are called applied and do not hold in the larger |
| `harsh` | 0 | **3** | Promise 7. At 35% loss, seed 1001 was late three times: 14.0, over 28.9 and 38.1 s. In the last, **one member of 42 said `schism` for 24 s though there was none**, and was a commit behind for 27 s. The record does not show why. At 25% loss, 1002 was late twice (11.7 and 11.4 s) and 1003 once (12.8 s) |
| `thread` | 2 | **1** | Promise 7, on seed 1002. After a split of 60 s, nothing crossed [the single pair](bugs/bug-one-pair-takes-a-minute.md) for 13.8 s, and agreement took 18.0 s. No node waited for a core. **It had held in every pass since the first fixes** |
| `thin` | 2 | **1** | Promise 7. Seed 1002 drew 256 kbit/s and a queue of 0.5 s. [The channel jammed](bugs/bug-small-groups-jam-on-short-queues.md), and agreement took 20.7, 41.1 and 62.7 s. The other two drew 1,000 kbit/s |
| `dense` | 2 | **1** | Promise 9, on seed 1001, **by an error of the judge**: `sealed_for_removed_witness_away` twice. No disk held the wiped sender's removal, and the judge [took a later one for it](bugs/bug-the-check-took-a-later-removal-for-a-lost-one.md). With that mended, the same record holds |
| `disk` | 2 | 0 | Seed 1003 was **unusable**. The check itself failed when it filled a disk: there was less room than it had just measured |
| `small`, `large`, `storm`, `late`, `catch-up`, `restore`, `restore-large`, `pass-over`, `order`, `split`, `single`, `absence`, `turnover`, `stale`, `leave`, `crash`, `expiry`, `revocation` | 3 each | 0 | The slowest agreement took 7.3 s, in `storm`, where nodes waited up to 4.1 s for cores in a heal. The slowest catch-up took 4.9 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 29,591 |
| the reader's key was revoked | 1,766 |
| sealed for someone whose removal no disk held, all in `dense`, seed 1001. The mended judge counts 8 | 6 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 24 steps | 12; 24 |
| everyone in the group was out. The three groups of the unusable run are not counted | 3 |

## e616c1ed

Every profile ran on seed 1101, and 16 of the 24 on 1102, in 23 minutes on ten cores. None was repeated. They had 36,300 messages, 16,924 updates, 1,496 kills, 331 restores and 342 wipes.
No promise about the loss, secrecy or order of messages broke, beyond the excuses below and what the judge set aside in `schism`.

| profile | held | broke | what broke |
|---|---|---|---|
| `restore-large` | 1 | **1** | Promise 7, on seed 1101. **A wiped member of 52 had no group for 12.2 s, on sound links,** and agreed after 12.4 s. All others were paused but one, whom it had just removed, and who did not know. Its messages waited for the witnesses, as they should. A wiped node knows nobody, so it seems to have waited for that one's rounds to reach it. That was not traced further |
| `schism` | 1 | **1** | Promise 7, on seed 1102, after a split of 113 s. A group [ended as two](bugs/bug-a-long-split-ends-in-a-schism.md), and the larger side still listed three of the smaller 103 s after the heal |
| | | | The judge also marked that run unusable, since nodes waited 23 s for cores after the last fault. So **it set aside `never_sent`, `untrue_word`, `never_agreed` and `never_settled`** as too soon to say. Those were not traced |
| `harsh` | 1 | **1** | Promise 7. At 35% loss, seed 1101 was late four times: 12.4, 15.0, and twice over 28.9 s. In one of those, ten members each committed the same join within 4 s. Nobody said `schism`. It looks like the [known issue](../docs/known-issues.md) of very lossy channels. Seed 1102 drew 25% |
| `thin` | 1 | **1** | Promise 7. Seed 1102 drew 256 kbit/s and a queue of 0.5 s, where [the channel jams](bugs/bug-small-groups-jam-on-short-queues.md). Agreement took 29.3, over 43.8 and 55.7 s. Seed 1101 drew 1,000 kbit/s |
| `crash` | 1 | **1** | Promise 14, on seed 1102, **by an error of the judge**: `untrue_word` once. A node was killed before it answered a refresh, and was asked again with the same retry key. The judge dates the refresh from the retry, and so took the new key for the old. The record shows that the key did change. The judge was not mended for this pass |
| `restore`, `pass-over`, `order`, `split`, `dense`, `turnover`, `stale`, `leave`, `disk`, `expiry`, `revocation` | 2 each | 0 | The slowest agreement took 4.1 s, in `split` |
| `small`, `large`, `storm`, `late`, `catch-up`, `single`, `thread`, `absence` | 1 each | 0 | Narrowly: agreement took 9.6 s in `single`, and 8.6 s in `storm`, where nodes waited up to 4.9 s for cores in a heal. The slowest catch-up took 7.4 s |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 27,250 |
| the reader's key was revoked | 1,188 |
| stayed ahead behind a message that expired or whose every disk was taken, in `dense` and `schism` | 118 |
| sealed for someone removed; out of order: after the user had passed over all who knew. That took 16 steps | 8; 16 |
| everyone in the group was out | 3 |

## 35496707

The list grew to 59 promises, and the check [by eight clauses](changed-tests.md#the-check-of-the-promises-for-the-new-rule-on-removals). On the release's kept records, `false_question` catches the question about an honest member, and a schism's untrue words are no longer set aside.
Every profile ran on seed 4101, and `schism`, `split`, `turnover`, `leave`, `revocation` and `restore` to 4105, in 27 minutes on ten cores, on which builds ran at times. They had 36,511 messages, 25,915 updates, 1,439 kills, 413 restores and 582 wipes,
with 251 sends repeated after a lost disk and 26 taps. No promise about the loss, secrecy or order of messages broke, beyond the excuses below. Six trials of the new clients, on seed 4001, all held, and are not counted.

| profile | held | broke | unusable | what broke |
|---|---|---|---|---|
| `schism` | 3 | **2** | | Promises 7, 14 and 53, on seeds 4101 and 4102. Three groups ended as two, and twelve words were untrue of the other side: [known issues](../docs/known-issues.md). Seed 4102 is also marked unusable, and set aside `never_agreed` and `never_settled`: seats still changed 99 s after the heal |
| | | | | Promise 53, on 4101, in a group that ended as one. **A removal fell with its side, and its starter was told both `removal_fell` and that it was applied and settled.** The person is a member, by invitations that never saw it. The word goes by the seat, which the other side had ended too. It is now a known issue |
| `harsh` | 0 | **1** | | Promise 7, once: 12.2 s at 25% loss. Known |
| `split` | 2 | 0 | **3** | Heals took 14.9, 16.0 and 12.6 s, in which nodes waited 3.5 to 7.0 s for cores. See below |
| `turnover` | 5 | 0 | | Seed 4104 **broke `false_doubt` as that was first written,** as did `schism` on 4101: joiners who had lost no disk were in doubt, and waited for up to 26 s. The release's protocol has that too, and the API's description has since been corrected. The records were judged again with that excuse |
| `restore`, `leave`, `revocation` | 5 each | 0 | | |
| the other 17 | 1 each | 0 | | The slowest agreement took 7.5 s, in `storm`, and the slowest catch-up 7.9 s. `thin` drew 512 kbit/s |

**Has `split` become slower?** That is not settled. These further runs were made to find out, and replace no result. Each figure is the slowest agreement, and the nodes' processor time in the 16 s after the heal, estimated from eight of them.

| program | clients | seed 4101 | seed 4102 |
|---|---|---|---|
| the release, on five cores | the release's | 3.6 s, 22 s | 4.1 s, 33 s |
| 35496707, on five others at the same time | new | 12.2 s, 62 s. Unusable | 6.0 s, 64 s |
| 2c9f3da2, beside other runs | the release's | 2.5 s, 32 s. The release's judge, which lacks the new rule, called seven joins untrue | |
| 2c9f3da2, beside other runs | new | 4.9 s, 46 s | |

A profile of the last two shows no hot spot. The new clients remove for cause and tap, so their ledgers differ.

## 2c9f3da2

Every profile ran once, on seed 4201, in 13 minutes on ten cores, with a third more runs at once than usual. They had 21,936 messages, 11,676 updates, 816 kills, 192 restores and 176 wipes, with 87 sends repeated after a lost disk and 24 taps.
No promise about the loss, secrecy or order of messages broke, beyond the excuses below.

| profile | result | what broke |
|---|---|---|
| `schism` | **broke** 7, 14 and 53 | One group ended as two, with five untrue words, and `removed_and_back` nine times. The other agreed after 26.6 s. The run is also marked unusable, and set aside `never_agreed` |
| `harsh` | **broke** 7 | At 35% loss: 13.8, 21.5 and 23.5 s. Known |
| `thin` | **broke** 7 | It drew 256 kbit/s and a queue of 0.2 s: 34.3, 43.8 and over 43.8 s. Known |
| `storm` | **unusable** | A heal took 11.4 s, in which nodes waited 7.5 s for cores. It shared them with three other runs |
| `turnover`, `absence` | held | Both **broke `false_doubt` as first written,** and were judged again, as above |
| the other 18 | held | `split` agreed in 4.8 s |

| excused | 35496707 | 2c9f3da2 |
|---|---|---|
| offered ahead, and then shown in turn | 20,076 | 15,736 |
| the reader's key was revoked | 2,911 | 598 |
| a join was outweighed by a removal that it had not seen | 46 | 4 |
| a joiner with an earlier seat was in doubt | 7 | 7 |
| every disk that held a message was taken; stayed ahead behind such a one, or one that expired | 0; 0 | 7; 99 |
| sealed for someone removed; out of order: after the user had passed over all who knew | 4; 8 | 4; 8 |
| sealed for someone whose removal no disk held | 2 | 0 |
| a revoked key was given what a thief's puppet held | 3 | 0 |
| everyone in the group was out | 5 | 1 |

## The next network layer, and the new rules on members

Four partial passes, on three cores that builds shared. The list grew to 82 promises when [the first check was merged in](two-judges.md). The 46 runs had 31,925 messages, 19,636 updates, 1,329 kills, 146 restores and 362 wipes.
No saved message was lost, and none was sealed for someone removed, beyond the list's excuses. `large`, `storm` and `restore-large` were not run.

| program, seed | held | did not |
|---|---|---|
| e16968f6, 5101 | 14 of 20 | **`pass-over`: a retry after a lost disk was shown twice,** since fixed. Late: `thin` 33.8 s, `harsh` 20.7 s, `thread` 15.7 s. `disk` and `revocation` met false alarms of new clauses |
| 046d4bb7, 5101, and `schism` on 5001 too | 5 of 7, `thread` and `schism` among them | **`schism` 5001: a node that was out got no `seat` event** for a removal behind a summary, which broke `wrong_left_out`. It also met a false `untrue_word`. `pass-over` found that the API's page misstated a tie |
| 341a02a6, 5201 | 8 of 13 | Late: `thin` over 43.9 s, `harsh` 23.0 s. `split` and `turnover` broke `wrong_waiting_list`, and hold by [a new excuse](changed-tests.md#the-outside-check-after-its-first-runs-on-the-new-rules). `schism` met that false `untrue_word`, and is unusable without it |
| ad9c80f5, 5301 | 4 of 6 | **`schism`: a removal that fell with its side is still called applied** by its starter, who is out, and two answers about the other side got a false `ledger_full`. **`reunion`: a node held nine old keys** |

Two trials on the rules' first draft are not counted. In its `schism`, seed 5001, 40 nodes sent 290 MB after the heal, with no load, and six words were untrue. That seed sent 75 MB on 046d4bb7.

`quick` also held in six untimed runs, three of them at once on three cores, and one on two. Three more were spoilt by a slip in a story. **On a7607723 it broke: a file of 50 KB was not saved in 90 s.**
With 15 ms of delay and up to 25 of jitter, 1.5 MB had hardly moved after 45 s in six groups of six, with or without loss. That took 9 to 12 s before files had a pace of their own. With up to 10 ms on 20 it takes 5 to 9 s.
