# A stranger can keep out another stranger's invitation

**Partly fixed.** K79. Hang. Found by a developer.

## How it showed

With 200 requests, or their room full, a node heard of no more until its user declined some. One unchanged node and a script could do that.

## Cause

The places went to whoever came first.

## Fix

When all are taken, a new request takes the place of one from the peer who has brought the most, if that leaves their shares more even. So the exchanges end. Only a request with no message for the user gives way, and only if the rule for copies lets it go. It is fetched again when there is room.

Spare places beyond the 200 were ruled out: `strangers::a_stranger_gets_no_more_room_by_putting_a_colleague_in_its_groups` rightly forbids them.

## What is left

A stranger can use a new key for each request, write in each, or fill the room with long ledgers.

The first has no fix. Keys cost nothing, so 200 requests of 200 keys are the very input of 200 honest inviters. A finite node must turn away the newest or drop an older one, and the stranger sends its own before or after the real one, as that rule requires. Fixing the other two would gain nothing against someone who can do that.
Colleagues' invitations [have a room of their own](bug-strangers-groups-escape-their-bounds.md).

## Cost

An empty request can vanish from a full list.

## Tests

`limits::a_node_that_strangers_have_put_in_countless_groups_hears_another_strangers_invitation`. What is left: `limits::known_issue_a_stranger_with_countless_keys_keeps_out_no_other_strangers_invitation`.
