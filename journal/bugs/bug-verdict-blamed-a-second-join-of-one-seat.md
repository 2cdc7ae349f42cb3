# The verdict blamed a second join of one seat

**Open.** A false alarm. Found by the swarm, at seed 51200075.

## How it showed

Node 10, unaware of its own removal, tapped a seat that node 2 had given. The members took its updates, and its `applied` was called untrue.

## Cause

A starter that is out names no epoch, so the verdict wanted one that lists the joiner and was entered after the call. None was needed.

## A fix that was taken back

`words::was_made_before` also accepted a seat that another had given, if others had taken any join or removal from the starter since the call, and the group listed the joiner in the end.
A second reader found that looser: an unrelated update then excuses a join that reached nobody. The history does not show who holds a second join, and would have to.

A later update of the same starter would prove it, since whoever takes that has the earlier ones. But in this seed the only one that others report was begun two seconds before the tap.

## Test

`order::known_issue_a_second_join_of_one_seat_by_a_starter_who_is_out_is_applied` is expected to fail. Its story will need that record too.
`tidewater-drill swarm --from 51200075 --seeds 1` showed it at eaf4b825.
