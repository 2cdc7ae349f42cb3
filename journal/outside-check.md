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
