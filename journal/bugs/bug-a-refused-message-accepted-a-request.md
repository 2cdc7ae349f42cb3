# A message that was refused still accepted a stranger's group

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

A stranger invited a node, sent an urgent order, and removed it. A message there got `not_a_member`, but the group was no request any more, and the order was pinned.

## Cause

The group was accepted before the message was checked.

## Fix

It is accepted only if the message is.

## Cost

None.

## Tests

`requests::a_message_that_is_refused_accepts_no_request`

## Attempts to break it

None yet.
