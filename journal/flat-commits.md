# Flat commits

MLS's ratchet tree was replaced by a signed header and a fresh key. The last commit with MLS is `6cef714`.
[The protocol](../docs/spec/epochs.md#5-epochs) has the rules.

## The problem

An MLS commit can be opened only from its parent's state. Forks are ordinary here, so losers had to keep old states and replay, or
be let back in by another commit. Replay, tickets, Welcomes, shares, envoys and [stopgaps](stopgaps.md) each patched a case of that,
and a storm still took 2.6 to 4.7 s to heal. With stopgaps, messages already went under keys that owed nothing to the tree.

The options were to go on patching, or to make every epoch such a key. We chose the second, since a rebase, a catch-up, a join and a
return from a wiped disk become one step. The core lost 3,000 lines, the lock file went from 516 crates to 378, and the constants
from 288 to 239. The price is that no proof of MLS applies ([the threat model](../docs/threat-model.md) says what holds), and that
each member needs a sealed key of its own for each epoch.

## Both designs

In the simulator, on the same scenario files and seeds, before links and spreading were rewritten. Its clock is its own, so the order of the
runs does not matter. A heal is the slowest of its run. MLS has seeds 1 to 3 at `94afb9c`. Flat has seeds 1 to 5 (1 to 3 for
catch-up) at `003bb46`, but for long-split, which is from before `f081838`: see the end. No promise broke in these runs.

| | MLS | flat | median of five; goal |
|---|---|---|---|
| storm, heal s | 2.8, 4.7, 3.5 | 2.9, 1.7, 1.7, 1.9, 1.7 | 1.7; 2.2 |
| storm, commits in a heal | 1-5, and stopgaps | 1-4 | |
| storm, `shown_ms` p99 | 341-359 | **782-1,363** | |
| late, heal s | 5.5, 5.5, 4.7 | 3.9, 4.6, 5.0, 3.2, 3.5 | **3.9**; 3.7 |
| late, `shown_ms` p99 | 211-223 | **267-497** | |
| harsh, heal s | 12.0, 16.8, 14.8 | 7.1, 7.9, 7.9, 6.8, 5.3 | 7.1; 11.6 |
| harsh, `shown_ms` p99 | 2,107-2,447 | 2,139-2,876 | |
| sites, heal s | 5.9, 8.6, 6.0 | 1.6, 1.9, 1.8, 1.8, 1.6 | 1.8; 3.9 |
| sites, `shown_ms` p99 | 378-467 | **469-1,173** | |
| catch-up, air MB | 1,327, 1,268, 1,282 | 880, 845, 847 | |
| catch-up, `shown_ms` p99 | 241, 233, 235 | 239, 264, 243 | |
| catch-up, median rejoin s | 3.3, 3.4, 3.5 | 2.8, 3.2, 3.7 | |
| catch-up, slowest rejoin s | 3.9, 3.5, 3.7 | **6.4, 5.3, 4.2** | |
| long-split, heal s | 5.3, 9.0, 7.4 | 3.6, 5.6, 5.8 | |

The heals move a good deal with small changes. These are the medians of five seeds for each build on the way:

| build | storm | late | harsh | sites |
|---|---|---|---|---|
| a rank step of four round trips | 3.2 | 3.6 | 7.0 | 2.0 |
| six, and fetched leaves are told to neighbours | 2.3 | | 8.2 | 1.8 |
| with serials in the summary of leaves (dropped) | 3.0 | 3.7 | 6.8 | 2.1 |
| without them, and nobody in no epoch is asked for leaves | 1.7 | 3.9 | 7.1 | 1.8 |

Other changes came in between, so a row does not isolate its cause. In the third, two harsh runs took 10.6 and 12.8 s and broke the ten
seconds: one member got the winner 3.7 s after all the rest, and one joiner had not been found.

## What got worse

**Messages wait for a commit again.** Whoever knows of a removal or a refresh seals under no epoch that lacks it. In a storm about 30
of 862 messages wait 1 to 2.5 s at that gate, where a stopgap took 50 to 70 ms, and in harsh up to 2.8 s. A blocked sender could commit
at once, but each would be a rival, and a heal should take at most five commits. We did not try it.

**The slowest return.** A member who is back after 500 epochs enters the head in one step and nobody commits, yet the slowest
rejoin rose. Dozens of members ask it for leaves, and it answers each with stale ones. We took that for the cause, and put serials in the
summary so that the answers were empty. The slowest rejoins were then 4.9, 5.4 and 5.2 s, no better, and the air rose from 880 to 1,020
MB, so we took them out. The cause is not known.

The prototypes had also shown 2 to 11 commits in a storm, and a p99 of 325 ms in catch-up. Neither came back, beyond one storm with
five commits and a p99 of 294.

## Who commits

Whoever starts an update commits at once, since it has to push the update anyway. Anyone else waits for a still ledger and then for
its rank, and stands down if a better head comes. After a storm half of the members have the whole ledger at 0.7 s, the commit is made
at about 1 s, and old members are in by 1.7 s. The tail is joiners who have yet to be found, a leaf that spread late, or rivals.
Rivals arise because that commit names dozens of ledger heads, and takes its author 250 ms to send. In a smaller storm over eight seeds,
a rank step of four round trips gave 15 commits and heals of 1.8 to 2.6 s. Six gave 11 commits and 1.6 to 4.6 s. We chose the fewer
commits. Naming fewer heads is untried.

## Wrong guesses

- We dropped the claims of members whom the link counted as lost, though they had just been heard. In 16 of 300 ties a node then
  committed on the loser.
- Charging every leaf to its owner's ration named an honest, busy refresher as a flooder. Charging none let a flood force six commits.
  Now a leaf is free if its owner has made the commit too.
- Re-proposal hid a broken tie rule from the tests of agreement, since a further commit settles any tie. That test now has 100 seeds.

## What the swarm found

Two runs of 12,000 small seeds had four failures each. Five were messages that were neither sent nor
reported unsent. The three that we read were from a restarted node that was alone and went on listening. Two were about seats in the ledger, and one
was a joiner who was found late. Of 80 large seeds three were late, behind pipes or in a star.

Long-split passed with flat commits, and broke on all three seeds once the ledger had its new rules of [vouching](vouching.md): rosters
differ after a schism. A copy with 40 nodes and four groups of 5 to 14 puts that at `f081838`: agreement holds on four seeds of four
before it, and on one after. On one seed, before and after, a member who was invited again is still out ten seconds later.
