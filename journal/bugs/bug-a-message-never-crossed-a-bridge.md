# A saved message never crossed a bridge that may not read it

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

Two camps were joined by one member, whom the message's epoch did not list. The far camp still lacked it after half an hour, in 3 seeds of 40, and in swarm seed 771002886.

It also showed with four nodes and no congestion. After an hour two members had not been shown a message, though they exchanged hellos with its sender.

## Cause

A lead to a member who is missing on the map, or is in another place and has failed once, was dropped, since a bridge would bring the same. But a bridge passes on only what it may read.

## Fix

A lead to messages waits once for the bridges, for 5 s, and is then followed.

## Cost

A backlog that takes the bridge over 5 s can cross a thin link more than once.

## Tests

`carriers::a_saved_message_reaches_a_camp_whose_bridge_may_not_read_it` and `draining::a_message_that_no_bridge_may_read_is_fetched_from_a_member_who_is_missing` are the two cases that showed it.
They pass now, as does `scenarios/regressions/four-nodes-and-a-bridge-that-may-not-read.toml`. `sync::tests::another_hello_does_not_have_the_bridges_waited_for_again` holds the single wait.

## Attempts to break it

A second reader saw that each new hello from the lead forgot that it had waited, so a talkative peer could be put off for good. That was not seen in a run. It is mended, with the last test.
