# What the swarm found

`tidewater-drill swarm` draws a small scenario from each seed and judges it. This is each bug that it found
in the core, and what still fails. A seed is named where its file is in `scenarios/regressions/`, or where
it showed the bug best. Any change of timing sends a run another way, so a kept file guards its scenario
more than it guards one bug.

There have been two draws. The present one is described next. Seeds in all later sections, and in the rest of the journal unless it says otherwise,
are the first swarm's: its draw is at 94afb9c, and the seeds that the tests ran are kept in `crates/tidewater-drill/tests/first-swarm.toml`.

## One swarm

**Problem.** The first swarm failed 48 seeds in 100,000, while 150 nodes on one channel jammed with no fault at all. It never drew a channel that all share, cells, a
queue of another length, a slow device, a burst, or a group of 25 to 59 or over 140. Its rate said more about its draw than about the node.

A wider draw has the opposite danger: it asks for the impossible, and then any failure can be waved away. So fairness is arithmetic on the scenario and its plan,
with no figure of the node's in it, and it was fixed before the first seed was run. [The drill's page](../crates/tidewater-drill/README.md#the-swarm) has the three rules.

| choice | taken | not taken |
|---|---|---|
| how to be fair | Draw freely, and draw again if a rule is broken. The rules are one file with its own tests. | Capacities that are safe by construction, as before: that is how the hard networks were left out. |
| small and large | A seed fixes its group's size, and options pass over other seeds. A number names one scenario. | Two draws, in which one number meant two things. |
| which key changes count | One for each group, and one for each update of the busiest ten seconds, as if none were merged. | One for each heal, which would pass 24 updates at once on any channel. |
| loss | The floors leave it out, as FORMAT.md does, so 30% loss on a thin channel is drawn. | |
| bursts | Ten seconds of floor in all, which is rush.toml's. This rule is our own. | No limit, since the drain ends. |

A failure is *late*, *stuck* or *wrong*, and the summary counts each for every trait of the networks. On the node that still had its first links:

| | seeds | wrong | stuck | late | without pipes or uplinks: wrong, stuck, late |
|---|---|---|---|---|---|
| MLS, before the calm rule; groups of 3 to 24 | 1,000 | 2 | 62 | 54 | 2, 50, 23 of 665 |
| the same; 25 to 140 | 24 | 0 | 7 | 2 | 0, 6, 1 of 16 |
| flat commits and the calm rule; 3 to 24 | 1,000 | 1 | 44 | 34 | 1, 37, 22 of 665 |

In the last row 22% of the seeds with a shared channel failed, 15% of those with short queues, and 3% of those with pipes. We traced one, to see that the simulator was not at fault. In seed 127,
eleven nodes on one slow access point with no loss send 800 datagrams a second from the fifth second on, and its queue drops three in four. That is the jam.

The wrong ones (123 and 374) are jams too, in which most members were restored from backups. Restored senders then sealed for someone whom they had removed, while a member who knew
better was in reach by the verdict's rule. We take it that the jam kept them from hearing that member, and did not trace it.

A jam is also dear to simulate: 1,000 small seeds took 15 minutes of one core, and one stuck group of 130 about six.

## Failure rates

The ranges differ, and the links were being reworked meanwhile, so only the trend means anything.

| when | seeds | failed |
|---|---|---|
| the first whole core | 0..300 | 26 (8.7%) |
| after the first five fixes below | 0..2000 | about 3.5% |
| after the checker's false alarms were stopped | 0..1000 | 21 (2.1%) |
| listening, words on updates, gaps | 1000..3000 | 29 (1.5%) |
| the reworked links and routes | 0..2000 | 18 (0.9%) |
| tunnels only when needed, news past a cut | 0..2000 | 12 (0.6%) |
| three rounds of work on thin links | 3000..7000 | 24, 21, then 25 (0.6%) |
| all of the below | 0..2000, which we had been looking at | 6 (0.3%) |
| the same | 20000..24000, which we had not | 24 (0.6%) |
| the same, nearly | 100000..200800 | 395 (0.39%) |
| after [lost messages](lost-messages.md), [the ledger](ledger.md) and [thin links](links.md) were traced | 2000000..2100800 | 80 (0.08%) |

The last row is the one to believe. [Performance](../docs/performance.md) has later ones.

## Leaks, lost messages and untrue words

| seed | cause | fix |
|---|---|---|
| 388, 545 | Members restored together vouched for each other. | A hello says whether its sender is still listening. |
| 976 | The same, when their ledgers named nobody else, so each had heard "everyone". | One of those heard must be done listening. |
| 156 | A peer's spoken digest was remembered as fetched, though it had offered another ledger. | Remember the offered one. |
| 66 | Updates fell with one of their starter's two joins; later, a refresh was refused for it. | They are asked for again. |
| 478, 298, 1573, 59, 4301, 2541 | Words and seats at a node whose ledger shrinks. | See [ledger.md](ledger.md). |
| 118887, 106962, 114312, 633 | Ledgers that never met, updates that came back, and invitations across a schism. | See [ledger.md](ledger.md#tracing-the-wrong-rosters-and-words). |
| 356 | A message waited for ever for one that every disk had lost. | After 40 s it is shown, if the sender and all in reach are seen to lack the other. |
| 989 | A restored sender sealed a waiting message again, for a reader who had its successor. | It fetches its backlog first, and follows what comes back. |
| 33, 212 | Two readers were joined only by someone who could not read. | Tunnels. |
| 2026, 268 | That someone was a rival in a schism, or a rival whom the ledger never named. | They may carry a tunnel. |
| 2084 | No receipt was asked for the oldest message, and a node that was out got no routes. | The oldest is always asked about; anyone named is answered. |

## Not agreeing within ten seconds

| seed | cause | fix |
|---|---|---|
| 282, 76, 1768, 224 | Finding a small MTU took 48 losses; then a 700-byte datagram "proved" that 1,200 get through; then no cut frame ended behind a long queue. | Only a nearly full datagram is proof, and without one the first retry is small. |
| 2097 | Each lost datagram lived on as a ping. 120 of them filled a 256 kbit/s radio for good. | At most three pings to a peer. |
| 1610, 1930 | Every pair across a cut opened a tunnel, and took the relay's queue for loss: 600 frames a second. | Only when the relay can't read, two at a time, last in line, with a 2 s timeout. |
| 33, 1365 | The ring of hellos does not cross a cut. | In a small group, whoever has lost someone or bridges for others tells everyone. |
| 3991, 6355 | A wiped node fetched, and waited for, a Welcome for a card whose secret was gone. | It says how low a Welcome can be of use. |
| 4454 | A request arrived four times, and got four long answers. | A frame is not queued behind its twin. |
| 297, 1332 | Waits of 30 round trips were 5 s. Once they were cut to 2 s, late ledgers were thrown away. | Both. |
| 220 | The only bridge was always too busy for a short ledger. | Short ledgers go first. |
| 1585, 1973 | A ticket or a question went to someone known to be out of reach. | It goes elsewhere. |
| 2251 | The wait for a new root began only after listening. | They overlap. |

## Small groups on thin links

The links' own waste is in [links.md](links.md#thin-links). With that gone, the traces showed waits:

| seed | cause | fix |
|---|---|---|
| 200271, 200441 | A head's only holder was destroyed or wiped. Word of it kept everyone from committing for 7 s. | In a small group a claim ends when its maker has been silent for 2 s at most. |
| 151374, 148950 | Turns and gathering were counted in round trips that queues had stretched: 5 to 6 s. | They count for 100 ms at most, and the lost and the waiting take no place in line. |
| 155023 | A commit followed each ticket, faster than the radio could send them: 18 commits in 33 s. | The next waits, up to 2 s, for its author's queue to empty. |
| 109261 | Commits were pushed to, and handed back by, members who had been wiped. | Those who say that they are in no epoch are left out. |
| 200867 | 11 KB of steps took 4 s, and were useless without the first. | Then only the headers go. |

Only turns have a test that fails without the fix. On 222 slow seeds, all five (with two changes to the links that were later
taken out) moved the mean of `settle_ms` from 6.45 to 5.97 s, which is little more than twice the noise. These gained nothing:
whoever is asked the way commits the ticket itself; tickets to two members and not to all; a beat of 60 ms; no spare
pieces; a longer wait for the push; giving up on a body sooner, or later.

| | seeds | not agreed in 10 s | `settle_ms` p99 | p99.9 |
|---|---|---|---|---|
| before | 200000..204000 | 12 (0.3%) | 6,211 | over 10,000 |
| after, with all else that changed meanwhile | 800000..820000, unseen | 6 (0.03%) | 4,765 | 7,955 |

The second row's figures are the swarm's own, which leave out the runs that ended before they had settled.

## The sixty that did not agree

Of seeds 2000000..2100800, 60 broke convergence. A run that has shown every message ends at the tenth second, so for
most of them we can't say how late they would have been.

| the file has | seeds | agreed by 12 s | loss over 15% | wipes or restores | still fail |
|---|---|---|---|---|---|
| a cut | 24 | 3 | 7 | 14 | 10 |
| 256 kbit/s, and 13 to 24 nodes | 19 | 5 | 17 | 12 | 7 |
| 256 kbit/s, and fewer | 12 | 5 | 8 | 9 | 0 |
| none of those | 5 | 0 | 2 | 5 | 0 |

The last column flatters: any change of timing cures most seeds that failed by bad luck, and breaks others. About ten of the
sixty were traced, and as many slow seeds from 3000000 on. The rest were only sorted.

| seed | cause | fix |
|---|---|---|
| 3001814 | After a hold, late acks left the timeouts at 1 to 3 s. | See [links.md](links.md#the-tail-of-convergence), also for lost datagrams and the MTU. |
| 2002393 | Every state was gone, and the first root came after 6 s. | The wait is 1 s, not 3, once all in reach have said that they have none. |
| 3014000, 3004983 | A wiped node knows nobody, and the knocks of its one neighbour were lost for 7 s. | In a small group every lost member is probed, news or not. That is about 150 bytes a second for ten minutes, and less after. |
| 2000287, 2058787, 2049258 | The only bridge moved, and was wiped or restored to before it had the group. It knows nobody, and nobody knows where it is. | Not to be had. |
| 2089601 | A joiner moved before it heard of the group. Its new card was given only on the other side of a cut. | Not to be had. |
| 2016559 | A ticket is committed by someone across a cut from all its entrants, so the Welcome reaches none of them. | Open. Having the guide commit it took 636 slow runs with cuts from a mean of 3.97 to 3.84 s, and from 35 failures to 31. |
| 2001150, 2046594, 2085104 | The only bridge has no seat. Finding the route, waiting for it to last and opening a tunnel take 3 to 5 s. | Open. Waiting 0.7 s at most changed nothing that we could measure. |
| 2009430 | Members rejoin in waves, each of which costs its committer 2 s of a full radio. | Open: see [links.md](links.md#the-tail-of-convergence). |

Here "agreed" is the *last* time in the quiet phase at which two members in reach differed, since `settle_ms` stops at
the first agreement. The second row includes all else that changed meanwhile. Both are from a build with the curve arithmetic
cut short, which is three times as fast.

| 30,000 unseen seeds | mean | p99 | p99.9 | over 4 s | over 6 s | over 8 s | broke convergence |
|---|---|---|---|---|---|---|---|
| before, from 3000000 | 539 ms | 5,052 | 8,397 | 783 | 153 | 35 | 13 |
| after, from 5000000 | 453 ms | 4,500 | 8,571 | 442 | 96 | 38 | 11 |

**So the body of the tail moved, and its end did not.** Of those eleven, ten are at 256 kbit/s, and seven have a cut.

## Wrong rosters and words, seed by seed

Fourteen of the seeds 2000000..2100800 ended with a wrong roster, an update unaccounted for, or an untrue word. In none had a
ledger come to a wrong conclusion. Two words were true, and the rest were heals that the end of the run cut short.

| seeds | cause | now |
|---|---|---|
| 2078177 | A restored starter made a forgotten join again, which took no new epoch. The word was true. | The checker accepts that. |
| 2053496 | A removal had come to one side of a schism, but only the first removal of a seat was reported there. | Each is reported. |
| 2008562 | The group that carried a tunnel had let its route run out, so datagrams were dropped for 2 s at a time. | Any group with a route carries it. |
| 2009816, 2075443 | A hello went through another group's tunnel, and merged sides that nobody joins, 5 and 7 s into the quiet. | No hello goes through a tunnel without a route of the group's own. |
| 2001150 | A tunnel opened 3.6 s after its route was known; ten steps and a lost refresh followed. | Not changed here. |
| 2017534 | A "rejoin" came after its timeout and was dropped; then bodies were sought that the guides lacked. | Both, in small groups. |
| 2084800 | Some 20 KB of steps took 6 s to come from a jammed guide, and a rejoin followed all the same. | Not changed. |
| 2025825, 2089672 | One question at a time, each taking up to 3 s at over 20% loss. | Not changed. |
| 2006815, 2009430, 2032705, 2079807 | 14 to 24 nodes at 256 kbit/s and 9 to 28% loss. Commits took 1 to 4 s to spread, and tickets and lost refreshes kept making more. | Not changed. |

All of the last four rows are at 256 kbit/s. We have no argument that no protocol could pass them.

To compare changes, we ran slow scenarios again under other seeds: 53 that had failed, four times each (*hard*), and 203 that had
taken over 2.5 s (*slow*). The time is the mean until the last disagreement ended. That also found two causes that the fourteen lack:

- A slower member's answer was waited for as if it were behind a pipe: 48 round trips, or 9 s. If that member was removed
  meanwhile, the answer was not even taken (`way-asked-of-a-far-member-who-is-removed.toml`).
- Members who restarted together did not commit for the 4 s of listening, which only sealing needs.

| | slow, 812 runs: ms | over 8 s | failed |
|---|---|---|---|
| before | 2,873 | 12 | 6 |
| with those two mended | 2,546 | 9 | 3 |
| and a late "rejoin" heeded, and no steps whose bodies the guide lacks | 2,483 | 4 | 2 |

The last row's changes have no test of their own, and what was kept heeds only an attempt's first late answer. On the hard runs, of
which 60 of 212 failed, no single change to the chase did more than noise (55 to 67): those two, asking the winner's author first,
rejoining whenever that is fewer bytes, an early ticket for a lost refresh, asking again at each notice, and shorter waits for pieces.

With all this, 7 of the unseen seeds 4010000..4016000 failed, and 3 of 4003000..4006500 a little earlier. That is no better than
the 0.08% before, and too few to tell. Eight of the ten are at 256 kbit/s. Of the 28 odd seeds that had broken `convergence`, 13 still did. Three of those
seem to have a joiner or the only bridge that moved before anyone had found it (2000287, 2058787, 2089601), and all but one of the rest are at 256 kbit/s.

A copy of long-split.toml with its updates pressed into five minutes gave one more wrong roster (seed 1). One side of a schism
dissolved over 7 s as the load ended, and its former members were still hearing of that when the run did.

## What did not help

- Turning away requests of more than one datagram when busy: 23 failures in place of 25 among 41 hard seeds,
  and it starved seed 220. It is four datagrams again.
- Remembering long answers after they were delivered: seed 224 ran exactly as before. Dropped.
- Retrying at the usual pace once 16 answers in a row have come from far peers. When the whole network slows
  down, everyone seems far and gets the slow retries meant for a shared pipe (23996). This cured four such seeds,
  and 20000..24000 went from 24 failures to 18. But `sites.toml` then sent 361 MB in place of 263 and did not
  converge (one run each), so it is not in. What is in now looks only at peers who were near: see [links.md](links.md#thin-links).
- The third round on thin links (answers kept for a lost peer who is heard, tunnels taking turns, short answers
  first) came with a change of the links under it, and the count went from 21 to 25. Each cures a stall that
  a trace showed, so they stay, but no figure speaks for them. Keeping answers also made the ping flood endless,
  which is how that was found.

## What still fails

**Ours to fix.**

- *Ten seconds*: 11 of the 30,000 unseen seeds from 5000000. See [above](#the-sixty-that-did-not-agree) for the known causes.
- *Most of a dozen or more nodes wiped at once, at 256 kbit/s*, fails under every variant that we tried (109261), or
  nearly (148950). The few survivors' radios are full for most of the ten seconds.

**Not to be had.**

- *A gap with no witness in reach* (305449), and *a backup of a waiting message* when all else is forgotten too (9016).
  We once put every destroyed sender and every such backup here, wrongly: see [lost-messages.md](lost-messages.md).
- *The only bridge is both wiped and moved* (21861), so nobody can find it.
- *Out on one side of a schism, and still listed on the other*: see [ledger.md](ledger.md#what-is-left).

## Changes to the checker

Each follows the text of `FORMAT.md`, and each made one seed pass, so each wants a second reader.

- 2511: "it and all before it" includes the unsaved messages that a restored sender finds on its disk.
- 1966: a starter that is out of both groups of a schism binds neither. Its word can't be true of both.
- 114166: a removal by a starter that is out is judged by the sides in its reach. Across a cut that nobody spans, neither word
  could pass both this check and that of rosters.
- 2078177: a join that a restored starter had forgotten, and makes again, needs no new epoch to be applied.
- 8014593, 8091973, 12004405 and two harsh seeds: see [ledger.md](ledger.md#sixteen-seeds-of-115000).

## The last hundred thousand

At 8edffc1, 48 of the seeds 20000000..20100000 failed. None leaked to a removed member, or showed anything twice or out of order. The swarm called
34 late and 14 stuck after a minute. We traced those 14, one of the late ones, and four seeds that earlier runs had left (marked *). *Impossible* means
one of the cases under [What no protocol can do](../crates/tidewater-drill/tests/promises/README.md#what-no-protocol-can-do). Times are seconds of the load.

| seeds | what broke | what the history shows | so it is |
|---|---|---|---|
| 20028584 | never shown | No disk was lost. A joiner's invitation fell, and it heard of the group by a ledger that did not name it. Three holders of its message heard its hellos, asked who it was, and did not answer, since it could not say. The one node that still had the invitation had a seat, and only those without one are asked. | **A bug, fixed** since: such a hello is answered with the tally. The test is in `saved.rs`. |
| 20070831 | never saved | Two readers had the messages on disk by 24.8. Both held them back for the 10 s of `LEDGER_PATIENCE`, waiting for updates that had fallen, and gave no receipt meanwhile. One was destroyed 0.08 s after it showed them. The other and the sender still have them. | **A bug, open.** |
| 20009914 | wrong roster | Three removed each other in a ring. One of them heard first of its own removal, which the survivors never took, so it stays out and calls its own removal refused, while they list it and have carried that out. A destroyed member has a seat on both sides. | **Open**: the limit under [Agreement](../docs/promises.md#2-agreement). We have not shown that no protocol could get the word right. |
| 15000384* | no agreement for 41 s | The only bridge overran its 256 kbit/s radio, with 63 datagrams in flight to one peer. From 45 to 68, four in five of its datagrams with frames carried a retry, and the pieces of a joiner's ledger were lost up to 45 times. | **A bug, gone** by 8edffc1: see below. |
| 20028246, 20040582, 20061311, 20079692, 20088626, 8007046* | never shown | Every node that had been shown the message was later wiped, destroyed or restored to before it was sealed. The sender was restored to the draft, learned that it had been removed, and said *unsent*. | Impossible: only a draft is left. |
| 20036492, 20062936, 8301813*, 15003576* | never shown | The same, but the sender kept its seat, and sealed the draft again without a reader who had been removed. Under other seeds, the file of 15003576 also gives the row above. | The same. |
| 20071610 | never shown | The same, and the reader's join was on no disk: all four nodes had been restored to before it. | The same. |
| 20014677, 20052654 | unsent, then sent | The sender was removed and said *unsent*. Every node that had taken the removal was then wiped or restored, and the sender was restored to the draft. | Impossible: a removal that every disk forgets. |
| 20006924 | never saved | One of a group of three was wiped and moved, and never invited again, so there was no second holder. | Impossible: wiped and moved. |
| 20067027 | "late, right after 0.0 s" | A node went out, got its seat back, and was joining when it was asked. It rightly answered that it was in no epoch. `Log::stand` keeps the epoch from before it went out, so the answer seemed to differ from the log. Nothing else was found. | **The checker is wrong**, and has not been changed. |

So of the 14 that were stuck, 11 are impossible, two are bugs, and one is a known limit.

15000384 ran on the code of a few commits earlier, just after the window was allowed to grow. In five runs of its file at 8edffc1, four of them the slowest of forty, the
bridge had at most 23 datagrams in flight to a peer and lost nothing more than six times. We did not find out which of the changes in between did that. The file is still hard: of
those forty runs 8 took ten seconds or more, and the worst 23 s. Before, it was 11, and 33 s.

The other 33 late seeds were not traced. All but one were right within 19 s. That one, 20000152, took 45 s, at 256 kbit/s and 28% loss, across a cut
whose only bridge had been removed.
