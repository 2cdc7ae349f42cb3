# Strangers could keep out a colleague's invitation that a summary stood for

**Fixed.** Hang. Found by a reviewer who was trying to break another fix.

## How it showed

A node had 200 requests. A colleague invited it while it was away, and the group made 1,500 more updates. Two minutes after its return it did not have the group.

## Cause

A joiner is handed about the last 512 updates. Without its signed join the group is a request, and was erased for want of room before its past was fetched.

## Fix

A hello says whether the group is more than a request to its sender. If a colleague says so, the group has the colleagues' room until its past shows who made the invitation. Till then it is still shown as a request.
A stranger can put a colleague in its groups, but can't make that one accept them.

The summary's word on the inviter [won't do](bug-strangers-group-is-no-request.md). Nor would the signed join alone, since without its past it may be of another group.

## Cost

A byte in each hello. Members can see that a request has been accepted.

## Tests

`strangers::strangers_keep_out_no_colleagues_invitation_that_is_very_old` failed before, and passes. So does, as before, `strangers::a_stranger_gets_no_more_room_by_putting_a_colleague_in_its_groups`.

## Attempts to break it

A tester tried it three times on real processes, with 200 requests, 1,500 leavers, kills, and the inviter off. It held.
