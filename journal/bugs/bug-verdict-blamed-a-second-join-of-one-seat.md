# The verdict blamed a second join of one seat

**Open.** A false alarm. Found by the swarm, at seed 51200075.

## How it showed

Node 10, unaware of its own removal, tapped a seat that node 2 had given. The members took its updates, and its `applied` was called untrue.

## Cause

A starter that is out names no epoch, so the verdict wanted one that lists the joiner and was entered after the call. None was needed.

## A fix that was taken back

`words::was_made_before` also accepted a seat that another had given, if others had taken any join or removal from the starter since the call, and the group listed the joiner in the end.
A second reader found that looser: an unrelated update then excuses a join that reached nobody. The history does not show who holds a second join, and would have to.

## Test

None. `tidewater-drill swarm --from 51200075 --seeds 1` showed it at eaf4b825.
