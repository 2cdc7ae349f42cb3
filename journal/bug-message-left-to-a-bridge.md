# A message was never shown, because it was left to a bridge that may not read it

**Fixed.** Hang.

## How it showed

Four nodes, and no congestion. After an hour two members had not been shown a message, though they exchanged hellos with its sender.

## Cause

A lead to a member who is missing on the map, or is in another place and has failed once, was dropped, since a bridge would bring the same. But a bridge passes on only what it may read.

## Fix

A lead to messages waits once for the bridges, for 5 s, and is then followed.

## Cost

A backlog that takes the bridge over 5 s can cross a thin link more than once.

## Tests

`draining::a_message_that_no_bridge_may_read_is_fetched_from_a_member_who_is_missing` is the case that first showed it.
`sync::tests::another_hello_does_not_have_the_bridges_waited_for_again`.

## Attempts to break it

A second reader saw that each new hello from the lead forgot that it had waited, so a talkative peer could be put off for good. That was not seen in a run. It is mended, with the second test.
