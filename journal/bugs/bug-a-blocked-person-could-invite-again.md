# Someone who was blocked could put a user back in a group that they had left

**Fixed.** Security. Found by a tester of the clients.

## How it showed

On real processes, a user left a group, blocked its founder, and deleted it. The founder added them again. They were a member, it was no request, and an urgent order rang. That could be repeated after each leave.

## Cause

To have accepted a group outlived the seat, and the deletion too.

## Fix

The node keeps which seat was accepted. A later one from someone who is blocked is given up at once. If the group had been deleted it stays hidden. If not, its messages stay, and it is listed as a request, so it is silent.
A deleted group that anyone else brings back is a request like a new one. Its old messages come back with it, as they would from the members. So does what the blocked person wrote in the seats that were declined.

## Cost

Two rows of the disk change. A group that was left and kept moves to the requests if a blocked person invites the user to it.

## Tests

`requests::someone_who_is_blocked_cannot_put_a_user_back_in_a_group_that_they_had_accepted`, `requests::a_deleted_group_comes_back_as_a_request_also_before_it_is_erased`

## Attempts to break it

On real processes a tester had a blocked person invite a user three times, once while the user was off, to a group that was kept and to one that was deleted. Each seat was given up, and the group stayed a request or hidden. What was written meanwhile is shown once somebody else invites the user.
