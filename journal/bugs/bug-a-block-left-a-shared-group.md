# To block a colleague left and deleted a group that had been no request

**Fixed.** Loss. Found by a tester of the core.

## How it showed

On real processes, a client read a group to which a colleague had invited it. It blocked that colleague, and its node left the group and erased it. To delete such a group was not refused either.

## Cause

Both went by whether the user had done anything in the group, and to read it is not that.

## Fix

Both go by `is_request`, as the client does. A block spares the groups of that inviter's that were no requests.

## Cost

A colleague who has made many groups is not rid of by one block: each has to be left.

## Tests

`requests::to_block_a_colleague_changes_nothing_in_a_group_that_was_no_request`

## Attempts to break it

Two testers broke it on real processes: a group [became a request again](bug-a-colleagues-group-became-a-request.md) when its inviter was a colleague no more. That is mended.
