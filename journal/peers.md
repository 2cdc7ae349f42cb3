# How to compare fairly, and what measuring growth found

Results are in [beside the peers](peers-figures.md) and [growth](growth.md).

## A transport for iroh-gossip

Its state machine assumes that nothing is lost. A formula for the cost of a loss would have been
quick to write, but the result would then have been ours rather than theirs, so it was not tried.
`quinn-proto` has no I/O either, and took 250 lines to put on the drill's links.

Its defaults do poorly with many senders, so other settings were tried, at 130 members and 5% loss
beside an earlier core than the one in the results. Settings are neighbours, graft timeout in ms, shortcut in hops.

| | p99 ms, all send | p99 ms, one sends | bytes a delivery, all send |
|---|--:|--:|--:|
| 12,80,2 | 383 | 249 | 2,354 |
| 24,80,2 | 363 | 247 | 3,505 |
| 12,20,2 | 274 | 188 | 2,706 |
| 12,5,7 | 250 | 170 | 2,836 |
| **24,5,7** | 217 | 163 | 4,510 |
| Tidewater | 168 | 200 | 434 |

The first guess, more neighbours and eager shortcuts, was the worst. A short graft timeout helps most.

## No network for the key libraries

They ship none, and any that we wrote could be blamed for their figures. So they get the floor that
the link's cap allows, and Tidewater its real traffic. That is biased against us, in a known direction.

## What it found

- **Start-up was quadratic in joins and removals.** Messages had been the worry, and they were
  flat from the first run. But each ledger entry walked the whole ledger when it was loaded: 1,310 ms
  at 3,000 entries. Walks now stop at an entry that follows all before it, and look at one person's
  entries only: 54 ms. (Both on a busy machine.) The ledger is still loaded whole.
- **Sixty refreshes in one instant did not settle** in a young group of 500, in 60 s, while 130
  members took 3.8 s. The winner's author committed each trickle of repeated refreshes at once, 24
  commits in 15 s, faster than one spreads. A rest of one round trip for each KB of the last commit
  left 5 commits and one straggler, and was dropped. What is in the core waits on the link's own
  backlog, and settles in 2 commits.
- **A false alarm.** The time to chat after a restart seemed to reach 7.8 s at 10,000 joins and
  removals. Most of that was the script reading the event logs, which it now does beforehand.
- **Invitees who are running are found slowly among many who are not**: 2 of 499 knew nothing of the
  group after 100 s. The script now adds the running ones first. It was not cured in the commit measured.

## What measuring again found

- **The comparison no longer built**: nothing in the default build notices. The peers' rows do not depend on the
  node, so `--side` now runs them apart. Their p99s came out within 5% of the first time.
- **The sweep of joins and removals crawled** after some 2,400. That is the ration on one member's
  updates, which is newer than the script. Three members now share the work, and it ends at 6,000.
- **Its disk grew with the square**: 75 MB at 6,000. Counting the events in the log gave 95,000 words on one member's 800
  updates. Each removal turned every earlier removal of that person to pending and back.
- **p99 at 100 members had gone from 152 to 584 ms.** The first guess, removals that wait to be signed, was
  wrong: the run has no updates. All nine slow messages were due in the first second, and their senders held them as
  waiting, as a node does while it listens. Which change brought that about was not traced. The tables keep the verdict's p99, and
  add one without the first 4 s, which is 146 ms. With nothing left out, that script gives the verdict's 584.
- **The table of thinnest links had no script.** Now it has one, which goes down from the fastest link and stops at
  the first late heal, so it would miss a thinner link that does better.
