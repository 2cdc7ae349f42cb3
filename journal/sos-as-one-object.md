# An SOS as one object, which its caller's node keeps true

## The problem

Outside tests and a review found fourteen faults in [the first design](sos.md), with three causes.
Each group judged a call by itself. No step was checked against its sender. And the caller's node sent each step once, and never looked at the result.
A new random tester, `sos_groups_swarm`, has callers in three groups among restores, wipes, wrong clocks, splits, joins, removals and expiry. The old code failed 20 of its first 40 seeds.

## The design

- **At a reader** a call is one object for each caller and ID. A closing in any group that is no request ends it there.
- **A seat heeds a copy only for what it may have missed.** Whoever the caller has sent a position is sent every later one, and whoever was sent the raising is sent every answer.
- **At its caller** a command only notes what the user has said: the call, a position, or that a call has ended. One function compares each group with that, and sends what it lacks.
  It runs after a command, at a sweep if a group has news, and every 6 s during a call.
- **After a lost disk** what the disk had noted is doubted. The node adopts a call of its own once a group that has caught up shows it open. Only a call that the user has raised since closes others.

## Options that were dropped

| option | why not |
|---|---|
| One call for each caller, the latest winning | No order survives a lost disk with a wrong clock. A closed call could hide a new one |
| Only the caller's word counts, for responders too | A joiner across a split would never learn of a responder once the caller's phone is dead. So only those who had the raising are that strict |
| The caller's word beats a copy for good | Once the caller is out, its last message can expire before a copy of it, and members would differ. So it holds while they are a member |
| Signed positions | They would also protect a joiner whose caller is dead, but cost a new kind of extension and a check for each. A tampered member can mislead such a joiner in many other ways |
| Of two calls with one ID, hide the one that does not fit its caller | A decoy that came first could be silenced, and the real call with it. A mark in the middle of the ID lets each message be judged alone, and leaves 0.4.0's IDs valid |
| A serial that is only the Unix time | Three positions in one second outrun it, and a clock can be wrong. The node compares places, and sends again above whatever its groups show. The time only helps if it dies first |
| No renewal once the wall clock says that the call has expired | It misses a caller who was running on the far side of a long split. A stub of the closing covers both |
| An index of closings across groups | It would have to be erased with each group. That was wrong: [a closing has to outlast its group](bugs/bug-a-closed-sos-came-back.md), so there now is one |
| A node is current once it is level with any member | A recent joiner shares none of the past, and is level at once |

## What went wrong on the way

- The node stopped looking when its only open call was in a request, and a request can become the user's own group with no news. Two directed tests showed it.
- Seed 10 lost a position that waited for its minute, to a kill before a lazy sync. It is now synced at once.
- Of the seeds 400 to 2399, two failed. Both were the judge's: it overlooked a closing that the reader had sent itself, or that had expired.
- Resending was held to once a minute from the first sending. On real processes a position that lost to a lost life's serial then took 65 s to win. Only repeats are held now.

## Cost

The reads of the disk for a call, a minute, its closing and another minute, in `many_groups::the_work_of_an_sos_grows_no_faster_than_its_groups`:

| | caller, 50 groups | caller, 200 | reader, 50 | reader, 200 |
|---|--:|--:|--:|--:|
| 0.4.0 | 92,450 | 1,306,750 | 5,840 | 28,230 |
| One search for each call, at each sweep | 15,905 | 63,606 | 5,732 | 22,982 |
| This design | 9,142 | 36,443 | 5,932 | 23,782 |

On real processes, in a debug build on a busy machine, a box in 1,000 groups rang another after 0.8 s, and then used 0.07 of a core. In 3,000 groups it took 2.2 s, and 0.24. Each is one run.

The code did not get shorter. The caller's and the reader's files had 637 lines, and have 1146. The special cases for new seats and lost lives are gone, but pacing, renewal, adoption and the test of senders are new.

## What is left

- A joiner believes the responders in a copy, and its position too while the caller is off.
- A call that had lapsed is forgotten with a wiped disk.
- If a caller calls anew after a loss, and their device dies before it has caught up, both calls ring.
- A client that repeats the key of an *earlier* call after a lost disk [can have it replace a later one](bugs/bug-a-retry-ended-an-open-sos.md), while all who had it are out of reach.
