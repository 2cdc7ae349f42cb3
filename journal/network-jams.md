# Why fields fail, one by one

**The problem.** Only 82 of 96 [new fields](held-back.md) hold, and three leave saved messages unshown. The target is 95% and none. The guess was that a few causes cover the failures, and that each could be removed.

**Three causes do cover most. Nothing that was tried against them holds more fields, so nothing was merged.** All figures are simulated, with one run each. A run varies by about 40%. A time is the p99 of `shown_ms`.

## The failures

The same 96 fields of 80..300 nodes, from 28067100, 28067200 and 28067300, at d8a2ef55. Ten were stopped after 130 s of processor time, and are not classified. Of the other 86, these twelve fail.
All but 28067208 break `convergence`. Shares are of the fullest channel, while it was full.

| cause | field | what comes before the first breach | p99, s | full for, s | what fills it |
|---|---|---|--:|--:|---|
| **A burst of updates** | 28067105, unshown | Three at once in each of 60 teams | 127 | 180 | knocks 20%, acks 20, hellos 14 |
| | 28067126, unshown | 21 within 2 s in each of three large groups | 154 | 168 | acks 20, knocks 17, hellos 9 |
| | 28067130 | 24 within 18 s in each of three, and 80 restart | 84 | 144 | acks 19, hellos 10, pushed messages 8 |
| | 28067331 | 16 at once behind a thin link. A joiner is late | 26 | 16 | knocks 19, acks 18, pushed messages 15 |
| | 28067101 | 13, in a split and a hold. One joiner is late | 5 | 24 | acks 24, knocks 18, probes 12 |
| **A mass restart** | 28067218 | 211 of 238 | 51 | 76 | acks 25, pushed messages 15 |
| | 28067326 | 143 of 168 | 40 | 68 | the listening 17, fetched messages 14, acks 13 |
| | 28067115 | 83 of 118 | 29 | 80 | pushed messages 24, acks 21, the listening 9 |
| | 28067327 | 56 of 145 | 9 | 32 | knocks 18, handshakes 16, hellos 12 |
| **Chat at the fair limit,** with 30% loss | 28067228, unshown | 25 roam | 165 | 172 | knocks 30, acks 16, hellos 16 |
| A lost disk behind a cut | 28067208 | See below | 1.5 | 0 | |
| Not traced | 28067313 | Every node's cap falls, which no meter sees | 9 | 0 | |

Nine of the twelve have cells, and eight of those are bridged. In eight, the full channel is air that is shared, and not a thin link.

**28067208 loses nothing.** Node 51 is wiped five seconds before the load ends. It is cut off from much of a group of 159, and 29% is lost. Its message is accepted, and is still unsent when the drain ends.
With `drain_s = 240` it is sent and saved after 72 s, and `saved` holds. It probably waits to hear each of those members through a relay. That was not followed in the trace.

## What counters by cause add

Each knock and hello was counted by the line that caused it, in fields that were cut down to their fault. The figures of 1 and 4 are with thrift, which is described below. [The patch](jam-trials.patch) has the counters.

1. **A burst of updates ends up as gossip.** A commit that has lost goes no further, so the update that it carries is left half spread. The commit that merges them carries none, if they are over 600 bytes.
   In 28067130 members still asked for ledgers 60 to 90 times a second, 35 to 45 s after the burst. The burst also breeds updates that only gossip carries: in 72000041, its 24 were followed by 17 holds, taps, cuts and summaries.
2. **False silences set off musters.** After the burst in 28067105 they send 720 knocks a second, where messages had taken 200 datagrams. The toll needs 15 s to reach 0.9, and until then a muster takes the way for free.
   In 28067228 surveys send 25% of all datagrams and musters 15%, besides the echoes.
3. **Shared air passes for a radio of one's own,** if the mesh is bridged and the delay is long. That held for nearly all senders in five of eight fields. Each author then has its own relays, and opens sessions with a whole range.
   In 28067218 those who restart queue 14,000 pings in five seconds, and handshakes and pings are offered 89% of the air.
4. **Behind a short queue, the toll comes to rest at an overload.** 72000041 has 82 nodes, a queue of 34 ms and jitter of 59. Its air is offered 115 to 170% for over 90 s, and into the drain, at a toll of 0.1 to 0.4.
   Probably the jam's losses are learned as chance, since many acks seem prompt. It takes about a minute to run, so it is the one to begin with: `fields.py --from 72000041 --seeds 1 --nodes 80..130`.
5. **The drill gives each restarted node a message for each group,** which the rules of fairness don't count. In 28067115 the restart and that burst fill the air for 36 s, at only 2.4 times the floor.

## What was tried

**Thrift** makes word of a jam, which neighbours already pass on for ways abroad, count for home too. While it holds, no muster or survey begins, an echo refunds no guess, and air counts as shared.
No copy or probe goes twice, and no session is opened ahead. Most of that also holds for 30 s after a start in a crowd.

Eight jammed fields, cut down, and tuned on. The sets differ between the blocks. Waits end with the drain, which hides much of any gain, so the seconds of full air are given too.

| | geometric mean, s | full air, s | |
|---|--:|--:|---|
| *Oracles:* none | 42 | 440 | |
| air always counts as shared | 39 | 408 | |
| no survey once the load has begun | 42 | 420 | |
| each node is told its cell | 36 | 356 | |
| shared air, no surveys, musters or knocks at late relays, one relay, and a slack of 1 s | 38 | 364 | **So knocks alone are not what keeps these jammed** |
| *The toll:* as it is | 49 | 484 | |
| thrift, which all rows below have | 46 | 448 | |
| slack of six times the toll | 44 | 436 | |
| keys rest eight times as long | 48 | 448 | |
| the toll rises three times as fast, with half the margin | 44 | 460 | |
| chance is learned ten times as slowly | 49 | 436 | |
| chance is not learned in a jam | 46 | 408 | |
| that, any loss above it counts, prompt acks ease the toll less, and that slack | 44 | 288 | See below |
| *Bursts:* thrift alone, which all rows below have | 30 | 356 | |
| a commit that has lost is passed on, if it carries its author's update | 33 | 376 | |
| a starter waits its turn if keys have just changed, and every update is pushed | 31 | 356 | |
| no hello while keys are still being pushed | 31 | 340 | |
| all three | 31 | 360 | |

**The strict toll ends one collapse, and starts others.** 72000041 goes from 156 s to 30, and drains in 14 s. But 72000047 and 28067218 then brake for good, with their air idle.
What is taken for chance stays too low, so the toll stays up, and so does word of a jam. Learning again above a toll of 0.3 or 0.5 ends that, and gives back most of the gain: 125 and 82 s.

## On seeds that nothing was tuned on

80 fields of 80..180 nodes, from 72100000, at 193293da.

| | held | with readings unshown | geometric mean | median | ninth of ten | full air, s |
|---|--:|--:|--:|--:|--:|--:|
| as it is | 71 | 1 | 1.95 | 1.70 | 22 | 868 |
| thrift | 72 | 1 | 1.88 | 1.89 | 16 | 652 |
| and slack by the toll, and no learning of chance in a jam below a toll of 0.3 | 69 | 0 | 1.91 | 2.05 | 17 | 604 |

Thrift takes a quarter off the time for which air is full. Nothing else differs by more than chance, which does not pay for changing the course of every fault test. No test was run with any of this.
Half of ten sites ran out of time, so those say nothing. No field of over 300 nodes was run.

## Wrong guesses

- **That the map of a bridged mesh keeps its jam going.** Freezing it changed nothing, though knocks fell.
- **That pushing every update would spare the pulls.** In 72000041 there were about a quarter fewer for ledgers. Those for epochs stayed, and the pushes took what was saved.
- **That cutting a field down to its fault keeps its outcome.** 28067115 and 28067327 then hold, and the worst never drain in time, whatever is changed.

## What is left

Standing neighbours are still not built. These meters give them little to gain in a burst of updates, where hellos, pulls and answers are about keys that really differ.
A ledger's update costs each member a hello, a request, an answer and three acks, and the key of each epoch is one more pull. One exchange that brings the ledger, the leaves and the key together was not tried.
Nor was a toll that tests its own belief, by whether losses fall when it brakes.

[jam-trials.patch](jam-trials.patch) applies to 193293da. It has every setting as `TW_X=name=value`, the counters under `TW_COUNT`, and `lab/run.py` for paired runs. It is not for merging.
Thrift is `hj=.1,hq=.3,jl=8,norefund,jsurvey,jmuster,thrift,youth,jtwin,nowarm`. The strict toll adds `cfreeze,over,hold=.7,tslack=6`, and the last row above adds `tslack=6,cfreeze,thaw=.3`.
