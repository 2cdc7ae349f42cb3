# Healing between sites

**Overturned by [place](place.md).** Members now share labels, and one gateway in each place sends across, so envoys, crossings and lots are gone.
We learned that a thin link should have one sender, and that members who each guess from their own round trips don't agree on who that is.

Figures are simulated, one run for each seed, unless they say otherwise.

## The second attempt: a few speak for a site

**The problem.** With split commits, `sites.toml` had not settled 12 s after its heal on any of seeds 1 to 3, and
seed 1 never did. Counting each datagram that was offered to a pipe, by kind, showed why. About 150 KB of shares
have to cross, which is 2.3 s of a 64 KB/s pipe. But 85 to 137 KB/s were offered for twelve seconds, and a fifth
to a third of that was shares:

| offered in the seconds after the heal | a second | because |
|---|---|---|
| probes, and their acks | 400 to 600 | every node looked for each of its far peers |
| handshakes | up to 230 | a refresh renewed all far sessions at once; scouting began again; 100 nodes sought one former member |
| old pieces | 22 KB | each had seven timeouts, and then five detours |
| backlog | 30 KB | over twenty members fetched the same messages, most from a former member, for whom no lots were drawn |
| shares, and their retries | 60 to 75 KB | sixteen envoys asked for four pieces each, twice the pipe's queue |

**What was chosen.** Work across a pipe belongs to a few members, who send enough to see the queue that they cause.

- *Pushes.* The first row always crosses, and so knows who answers. Only a crossing looks for lost far peers.
- *Messages.* The lowest ID in a site fetches them. Others draw lots only once all is at rest.
- *Commits.* A row's envoy asks for one piece at a time while the pipe is strained, and pauses if even that queues.
  Commits come before shares, and each epoch's commit has another row's envoy.
- *Welcomes* don't cross: a ticket is committed in its own site.
- *Links.* A far peer is lost after three timeouts. When one returns, the others are trusted again without a probe.

| step, each on top of the last | seeds | settled, s | `shown_ms` p99 |
|---|---|---|---|
| before | 1 to 3 | over 12 | 8,172 to 11,481 |
| early loss, no search, a fixed row, small asks, tickets at home | 1 to 3 | 10.6, 21.4, 19.8 | 1,623 to 3,998 |
| an envoy for messages, pardons, no renewal in advance | 1 to 3 | 13.3, 17.6, 13.9 | 678 to 1,859 |
| a roll call of near peers | 1 to 3 | 12.7, 20.3, 17.9 | 638 to 1,868 |
| no rush on a former member; commits shared among rows | 1 to 3 | 7.9, 13.3, 8.0 | 442 to 1,374 |
| no lots and no scouting during a heal | 2 to 6 | 6.3 to 9.1 | 646 to 980 |
| pauses, go-betweens | 101 to 110 | 5.1 to 10.5 | 364 to 671 |
| envoys who stay on and remember who had nothing (**kept**) | 301 to 312 | 5.0 to 12.0, median 7.8 | 373 to 745 |

Seeds 301 to 312 were not tuned on. None broke a promise, but two took over 10 s, and would have if the run had
ended at the heal. All but the last two rows are of runs cut short at 62 s. The steps were not measured apart, and the roll call
shows no gain of its own. It is there because the outer sites meet during set-up, so that half of those whom
a node believes near are gone, and members were seen to ask them.

**Not built: one allowance for all that a node sends unasked.** A site of 100 could afford each node a probe
every two seconds. With sixty lost peers, a small group across two sites would then wait minutes to be healed.

**A row can have nobody in the middle site** (one run in 25 at this size, one in 7 with 90 members). Its shares
then had no way across, and each rejoin made a commit whose share was stuck in turn. Now the envoy asks any far
member, who fetches on its behalf. No test aims at this alone.

**Variations**, two seeds each, a few commits before the last:

| | settled, s | `shown_ms` p99 |
|---|---|---|
| two sites | 6.7, 7.7 | 235, 235 |
| four in a row | 10.4, 13.4 | 3,490, 2,451 |
| all three cut from each other | 8.5, 7.6 | 2,643, 924 |
| pipes of 1,024 kbit/s | 6.7, 3.6 | 521, 451 |
| pipes of 256 kbit/s | 32, never: **convergence broken** | 13,517, 20,027 |

**On real processes it was at first much worse**, with more work than cores. The whole file, on one seed, kept its
promises, but settled in 24 s, with a p99 of 2,967. A copy that splits at 12 s and ends at 34 s broke four of them.
There only 33 members of 280 had found that there are sites, so none of the above applied. That takes three answers
close to a peer's least round trip. Set-up was too busy to give any, and then everyone's pushes kept the pipe
full. Counting a peer who stays slow for 3 s brought 203 members there in 35 s, which is too late. So now a
member to whom the group seems split also takes the word of any who pushes site by site: 269 knew within 3 s, and
the copy kept its promises (13 s). The whole file then settled in 11.9 s on another seed, with a p99 of 725. Those
are single runs, under a load that varied. On one flat network of 300 processes nobody saw sites.

**What is left.** The target of 4 s is missed. The shares take 3 to 5 s beside the other traffic, and then each
site with a lost refresh makes a commit of its own. An idea, not tried: let one row replay, and welcome the rest
of its site.

## The first attempt

This was before [split commits](healing.md). Its limits on replay, its lots and its figures have all been replaced.

**The problem.** In `sites.toml` the sites share thin pipes. After the heal the pipes filled, answers came
late, everyone asked again, and the pipes stayed full: seeds 2 and 4 of six never converged in time. Far peers
were retried at the pace of near ones, and up to 64 KB/s of pieces crossed for single members, probably because
a busy spell made the next site look near.

### What was tried

Simulated, one run for each seed, on 2464079, where seeds 4 and 5 broke convergence.

| variant | result |
|---|---|
| A: retries, bulk and pings wait longer for peers that may be behind a pipe | worse: 3 of 4 seeds broken |
| B: replay sends a far asker headers only; claims last longer; envoys are paced | 2 of 4 broken |
| A and B | 2 of 4 broken: the losing site fell over 12 epochs behind, and commits looped |
| and a steadier `nearest`, no pieces for single far askers, replay of up to 32 steps, slower tickets | 1 of 6 broken, by repeated Welcomes for one member |
| and a longer wait for a Welcome (**kept**) | none broken; settled in 22 to 32 s |
| and envoys who ignore a strained pipe | 21 to 42 s, with a higher p99 |

All of it applied only once a large group has found that it spans sites.

### Before and after a50bc30

| seed | settled, s | `shown_ms` p99, s | air, MB |
|---|---|---|---|
| 1 | 31.6 → **47.0** | 6.8 → 4.6 | 260 → **341** |
| 2 | never → 39.1 | 17.0 → 3.2 | 294 → 225 |
| 3 | 34.1 → 28.5 | 12.9 → 10.1 | 251 → 249 |
| 4 | 54.6 → 32.3 | 13.0 → **20.1** | 302 → 262 |
| 5 | 49.8 → 21.8 | 9.5 → 3.2 | 262 → 225 |
| 6 | 36.3 → 21.5 | 11.7 → 3.9 | 235 → 207 |

### Doubts

It was tuned on those six seeds; see below for others. The constants were first
guesses, and the changes were not measured one by one. The target of 4 s was far off: in seed 1 the losing site
went on committing on its own branch for 40 s after the heal.

### Seeds that it was not tuned on

On seeds 7 to 30, ten broke a promise before the change and four after. But one of the four was of a new kind.
In seed 10 a whole site was never shown 68 messages. Of those who get a hello from another site, only 4 in 100
followed it up. Once all was quiet, such hellos were rare (about 50 in a minute), and the lot fell on nobody. Now a
node whose gap is 40 s old draws no lots. Seed 10 then passes, and no other seed's verdict changes.
