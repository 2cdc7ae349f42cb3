# Many updates at once

**Overturned by [flat commits](flat-commits.md).** A starter now commits at once in any group, since a commit is no larger than its update. We learned that
rivals matter only while they are costly, and that a simulator whose nodes compute in no time hides that cost.

Sixty members of a group of 480 start an update in one instant, just before a heal: the second half of `storm.toml`.
Simulator figures are one run a seed. "Real" is 540 processes on four machines of eight cores, unless it says otherwise.

## The problem

Each starter committed at once, so there were sixty rivals. The simulator hid that. Its nodes compute in no time, so
all sixty were made before the heal, and were not counted against it. Real processes were still making them two seconds
later: 19 to 37 commits in the heal, where ten are allowed. Each is hundreds of encryptions, a notice to everyone,
and perhaps a replay by everyone.

## Options

| option | result |
|---|---|
| every starter commits at once | 19, 29 and 37 commits in the heal, real |
| one member commits for all | built long before, and [worse](re-proposal.md): only its path of the tree is ever filled in |
| report a commit only once it has not lost at once | the same work, less visible. Not built |
| listen for two round trips, and leave it to any lower ID that has started lately | 4 and 6 commits in all, simulated |
| the same, but only in a burst of four or more | kept, with the next row |
| and listen for as long as one's own word took to be acknowledged | **5, 6 and 4 commits, and 6.5, 5.7 and 5.2 s**, real |

A join or a removal announces itself. A refresh has no entry in the ledger, so it now pushes an *intent* of four bytes.
One who stands down from a refresh sends a ticket.

- **"Lately" was a mistake.** On harsh.toml's links a commit takes five seconds to spread, so nearly every starter had
  heard another, and waited for one who might be the last to enter the epoch. We blamed that for a p99 of 9 to 10 s,
  against 4.6 before. That was a wrong guess from one seed: the old code gave 9.3 and 8.8 s on the next two, and the
  narrower rule 7.9 to 10.8. It stays since it changes less.
- **The usual round trip is the wrong clock.** On one machine with a load of over 100, updates sat behind their syncs for
  longer than the listening lasted, nobody heard anybody, and there were 43 commits. Timing by the acks brought a like run
  to about 22, and that machine was still answering calls six seconds late. So the limit of ten needs a node that is
  not starved.

**The price.** A removal reaches the members two round trips before the notice that opens their gates again. At 40
updates an hour that is about 0.04% of the time. A starter whom nobody answers waits 0.7 s.

## Stragglers

With the rivals gone, the rest of the heal was a chain of small commits.

| cause | how we knew | cure |
|---|---|---|
| a ticket that a split had swallowed was sent again only after 3 s or more | a last commit for one member | it is sent again as soon as a notice shows that it was missed |
| a share's author had been removed, and so was never asked | a whole row of harsh.toml rejoined, 10 s late | a removed author is asked too: it signed the share |
| each member of a row gave up on a share in its own time | nine commits of 1 to 10 tickets | the first to give up tells those who ask it |
| pushes of later epochs counted as progress on the one that was lacking | a member asked for one share for 7 s | only that epoch's count |
| a wiped member fetched the Welcome for its old card | 35 KB that "would not open" | its profile names its card |
| a head whose only holder was wiped held up all commits | nobody committed for 15 s | 3 s without any sign of life ends that |

The last rule first used the wait of a fetch, 1 s on a fast link. Twelve members then committed rivals while the winner
was only busy.

Of 55 seeds of `swarm --large` on plain meshes, 9 failed before all this and 4 after, and their commits fell from 238
to 160. Of 122, 9 fail. Those that we traced lose the state of half the members at once, on 512 kbit/s.

## Sites that were not there

The test of withheld shares had failed for a reason that had nothing to do with shares. Its attacker answers faster than
anyone, so beside it every honest member seemed far, and every node believed itself alone in a site. Each member who was asked
the way then offered to commit the ticket itself. Three fixes to the fetch had done nothing. A site now takes two near neighbours.

Links with 1 ms of delay and 50 of jitter did the same: the least round trip is a stroke of luck. Tickets stayed in
their "site", and 17 refreshes took 20 commits and over 10 s.

| how far is far, on such a link | those seeds | sites.toml cut to 25 s, p99 |
|---|---|---|
| as before: 1.6 times the least, and 10 ms | fail | 350, 556, 468 ms |
| plus a running mean of the stray | hold | 8,008 |
| plus the range that the lower quartile of near peers implies | hold | 3,390, 4,007, 6,004 |
| the same, only if that quartile is itself beyond the old limit | hold, in 1 commit for that seed | 366, 371, 494 |

Twice we guessed that a robust average would ignore queues. But a busy radio adds 10 ms to nearly every answer, and
there is only 40 ms between near and far in that file.

## What did not help

On harsh.toml's links, with one group of 200 and six seeds each:

| change | heal, s |
|---|---|
| none | 15.2 to 21.9 |
| no wait for the losers' tickets | 15.2 to 24.6 |
| and turns counted in at most 150 ms | 20.6 to over 26, and up to 9 commits |
| and no wait for the last commit to spread while a gate is shut | 19.8 to over 26 |

The time there is in the transport. A commit's piece goes through two relays who each send it 12 to 16 times, and
a radio of 256 kbit/s with 20% loss takes over a second for that. Smaller pieces or a deeper tree are what we would try next.

## Once more, on the whole file

On one machine of 32 cores that was also compiling, the second heal of `storm.toml` took 8, 11 and 9 commits. Four of the eleven were starters who
had stopped heeding lower IDs too soon, and four were neighbours in the line of turns, 200 ms apart where a commit took longer than that to be
heard. So a lower ID now counts however late it is heard, and turns are one more round trip apart for every 110 members.
[Performance](../docs/performance.md) has the result.
