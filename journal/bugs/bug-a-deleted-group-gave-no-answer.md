# A node that had deleted a group gave no answer, so a wiped member waited for it for ever, and it missed what it was owed

**Fixed.** Hang. Found by a tester of the core.

## How it showed

On real processes with perfect links, a member was removed and deleted the group. Another was wiped, and still sent nothing after 250 s. And someone who was invited again and removed while off never got a message that had been saved for them.

## Cause

A hello about a deleted group was dropped unless it said that the receiver stands. A node in doubt waits for each former member's own answer.

## Fix

Such a hello is answered with `Erased`. A node in doubt counts that as the answer of someone who has lost a disk. A member who knows of a later seat than the one which it names has the node fetch the group.

## Cost

One more frame. Whoever knows a group's ID can learn that a node has deleted it.

## Tests

`requests::a_wiped_node_does_not_wait_for_ever_for_someone_who_has_deleted_the_group`, `requests::someone_who_has_deleted_a_group_gets_what_is_owed_for_a_later_seat_that_they_slept_through`

## Attempts to break it

A tester wiped, restored or invited again a member while a removed one had deleted the group, and it sent within 2 s in 6 runs of 6 on real processes. So it did where the other had declined an invitation, or had blocked it.
