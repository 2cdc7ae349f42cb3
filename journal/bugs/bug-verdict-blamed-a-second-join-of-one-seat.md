# The verdict blamed a second join of one seat

**Fixed.** A false alarm. Found by the swarm, at seed 51200075.

## How it showed

Node 10, unaware of its own removal, tapped a seat that node 2 had given. The members took its updates, and its `applied` was called untrue.

## Cause

A starter that is out names no epoch, so the verdict wanted one that lists the joiner and was entered after the call. None was needed.

## A fix that was taken back

`words::was_made_before` also accepted a seat that another had given, if others had taken any join or removal from the starter since the call, and the group listed the joiner in the end.
A second reader found that looser: an unrelated update then excuses a join that reached nobody. The history does not show who holds a second join, and would have to.

A later update of the same starter would prove it, since whoever takes that has the earlier ones. But in this seed the only one that others report was begun two seconds before the tap.

## Fix

`words::was_made_beside` accepts it if the starter gave that very seat without knowing of the first join, the network let it reach a member who had the seat between the call and the word, and the group lists the joiner in the end.
That does not show that the member took it. But what its user asked for holds, and a starter who was cut off throughout is still blamed.

## Tests

`order::a_second_join_of_one_seat_by_a_starter_who_is_out_is_applied`, and `order::such_a_join_is_not_applied_if_it_can_have_reached_nobody`.
