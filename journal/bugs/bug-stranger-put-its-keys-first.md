# A stranger held up the backlog of a node's real groups

**Fixed.** Lateness. Found by a reviewer who was trying to break another fix.

## How it showed

Four keys in a stranger's group spoke of a head that did not exist, and acked slowly. After a heal, a missed message in a real group came in 13 to 17 s, where it had come in about 1 s.

## Cause

When air is short, all backlog yields to any group's unsettled keys. The stranger could bring about both, for as long as the node's credit for that lasted.

## Fix

A request has others yield only if they are all requests, as after a wipe.

## Cost

On a strained channel, a group that has yet to be accepted has no such precedence at a node that has other groups.

## Tests

`strangers::a_stranger_whose_keys_never_settle_holds_up_no_other_groups_backlog`. In the first case the message now comes within 2.4 s.

## Attempts to break it

A second reader found nothing, by reading only.
