# A stranger stopped a node from sending in all its groups, with 2 KB a second

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

Four keys in the stranger's own group asked for its ledger, and collected the answers slowly. 51 of 60 urgent messages were refused as busy.

## Cause

Anyone with a seat in any group was answered, and all frames count towards one send queue.

## Fix

The frames of a request are dropped if they would take the queue beyond 1 MB, which is half of what stops a send. While live frames wait they go as backlog, but for its own requests and hellos.

## Cost

Under load a group that has yet to be accepted is served last.

## Tests

`strangers::a_stranger_who_asks_and_listens_slowly_does_not_stop_a_node_from_sending` is the case that first showed it. None of the 60 is refused.

## Attempts to break it

A second reader looked at the class for requests about keys, by reading only. A stranger's answers can go in it, but are held to the same rule. A node's own requests are not, and [could be made long](bug-short-stretches-made-long-requests.md).
The same four keys, when run, [held up the backlog of other groups](bug-stranger-put-its-keys-first.md).

## Again in the new network layer

Answers gave way only once the estimated wait was long, and by then they were in line before urgent messages. The test failed on each of seeds 1 to 12, where the longest estimate was 2.8 to 144 s against a limit of 2 s.

| Tried | Seeds passed | |
|---|---|---|
| A request's frames give way whenever 30 KB, or 100 KB, is queued | 12 of 12 each | Not taken: it would touch every request on a busy node |
| Beyond 100 KB, a request's answer of more than a datagram is backlog if the asker has yet to collect as much | 36 of 36 | Taken |

Not tried: a stranger with many more keys. Each key can still have one answer before urgent messages.

With a bound of one uncollected answer, an honest ledger crawled, and a joiner was marked. Two, three and four each pass both tests on their own seeds. It is three.
