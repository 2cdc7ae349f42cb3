# The verdict blamed a second join of one seat

**Fixed.** A false alarm. Found by the swarm, at seed 51200075.

## How it showed

Node 10, unaware of its own removal, tapped a seat that node 2 had given. The members took its updates, and its `applied` was called untrue.

## Cause

A starter that is out names no epoch, so the verdict wanted one that lists the joiner and was entered after the call. None was needed.

## Fix

`words::was_made_before` also accepts a seat that another had given, if others have taken a join or a removal from the starter since the call, and the group lists the joiner in the end. To accept any such seat would pass a join that reached nobody.

## Cost

The history does not show who holds a second join, so another update of the same starter stands in for it. A starter whose only update is that join is still blamed.

## Tests

`order::a_second_join_of_one_seat_needs_no_new_epoch_if_the_group_hears_its_starter`, which also has two words that are untrue.
