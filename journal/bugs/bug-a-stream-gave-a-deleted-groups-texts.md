# A stream gave a deleted group's texts, twice

**Fixed.** C7, R15. Wrong answer. Found by an outside test of the clients.

## How it showed

An open stream gave a message that came while its group was hidden, and again after a new invitation.

## Cause

Only pages went through `Node::hides`.

## Fix

Both drivers fill the feed from `Node::poll_client_event`, which does too.

## Test

`second_thoughts::an_open_stream_gives_what_came_for_a_declined_group_only_once_that_is_back`
