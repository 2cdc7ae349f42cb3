# Checking from outside

**The problem.** The drill and its verdict were written beside the node, so they may share its blind spots.
[outside/](../outside/PROMISES.md) was written from the documents alone, and sees only what a client sees.

**Choices.** No other design was built, so there are no rival numbers.

- Only two nodes lose a disk in a run. A client can't tell which disks held a message, so with three it would have to
  guess at excuses. The price: losing every holder is never tried.
- Each node has one client, whose requests never overlap. That makes send order a fact of the record.
- "Saved" and "settled" are held against the relay's own partitions, not only against the holders that the node names.

**What it found,** in 88 runs of 14 to 20 nodes over a changing main:

| finding | how often | since |
|---|---|---|
| `after_removal` on messages of someone who was never removed: the reader had not yet heard of their join | 10 of the first 42 runs | fixed; none in the next 46 |
| After a heal, at 2% loss, one node took in almost nothing for ten seconds, and the group converged in 10.7 s | once, in the first 42 | cause not established; the slowest of the next 46 took 5.0 s |
| A join was `applied` though no epoch ever listed the joiner, who was removed 0.1 s later | once | the API's sentence changed, and check 9 with it |
| A removal was `applied` and `settled`, and ended `refused: starter_lost_seat` | once | The documents disagreed: the ledger's rules allow this when all who held the removal are removed too. They now all say so, and check 15 excuses that case alone. The record was lost, and three more runs of seed 65 did not show it, so it is not known that this was that case |

**Its own false alarms.** Each was fixed in the check, and the tampered records still fail.

- It wanted every `applied` to name an epoch, but a starter that is out has none.
- It did not count founding a group as being given a seat.
- It took a restored node's own earlier life for a member in reach that knew of a removal.
- It objected to a settled leave that ended refused because someone else's removal had ended the same seat.

## Repeated on 9b971c4

Six new seeds, each run once, three at a time on a busy machine, with the time to converge judged. No check failed.
Later commits, from a50bc30 on, are not covered by these runs.

| seed | loss | forks | 400 epochs caught up in | converged within | checks that held |
|---|---|---|---|---|---|
| 31 | 2% | 24 | 3.7 s | 1.1 s | 26; no case for 16 |
| 32 | 2% | 21 | 4.4 s | 0.6 s | 27 |
| 33 | 10% | 21 | 6.0 s | 1.9 s | 27 |
| 34 | 5% | 19 | 4.7 s | 0.8 s | 26; no case for 16 |
| 35 | 2% | 27 | 1.8 s | 1.1 s | 27 |
| 36 | 2% | 18 | 2.6 s | 1.1 s | 27 |

**An independent review of 57b93c2: check 15 was weakened.** The brief allows an update to be refused, and checks 6, 9
and 14 are as they were, so nothing of the brief's is checked less. But:

- The API promised that a settled removal is done. The promise and the check were narrowed after a failure whose
  record was lost, so nothing shows that the old check was wrong about that run. That failure is still unexplained.
- The excuse is wider than "that case alone". The documents require that the holders *were removed*, by people who
  *lacked* the removal. `_holders_fell` requires only that each was named in some request, at any time. Four tampered
  records fail the old check and pass the new: the holders all remain members (the record of
  `test_a_settled_removal_may_fall_with_all_who_held_it`); the requests got no answer; the holders left of their own
  accord; the requests came from someone who held the removal.
- The threat model still says to "treat a removal as done only once it is *settled*", without the exception.

To be as strict as the documents, the excuse has to see each holder's seat ended by someone else, who had not yet
reported the removal. The six runs do not lean on it: their records pass the old check 15 too, and it would have
covered none of their 127 settled removals.

**So check 15 is back as it was**, with no excuse. It is now stricter than the documents. If it fails again, keep the
record: it will show whether the cause is the documented case.

After the last change to the node, seeds 51, 52 and 53 ran once each with the strict check. Nothing broke; check 16
had no case in two of them.
