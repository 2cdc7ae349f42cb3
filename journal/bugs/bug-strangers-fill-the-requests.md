# A stranger can keep out another stranger's invitation

**No fix is possible.** Hang. Found by a developer.

## How it showed

With 200 requests, or their room full, a node hears of no more until its user declines some.

## Cause

Keys cost nothing, and a node is finite. Nothing tells a stranger who is welcome from one who is not.

## What was tried

New requests could push out old ones. The flood would then push out a real group too, with messages for which this node has given receipts. Colleagues' invitations [have a room of their own](bug-strangers-groups-escape-their-bounds.md).

## Cost

None.

## Tests

`limits::known_issue_a_node_that_strangers_have_put_in_countless_groups_hears_another_strangers_invitation`.

## Attempts to break it

None yet.
