# The page on the API said things that were not so

**Fixed.** Wrong answer.

## How it showed

"After a 4xx nothing has changed", but `direct` to a revoked person left a group each time, and a refused list of cards still gave members new addresses.
"Nothing in a request is ignored", but a malformed `Last-Event-ID` was. The stream's comment came after 4 s, not 15.

## Cause

Two commands changed something before their last check.

## Fix

They check first. A bad `Last-Event-ID` is a 400. The page now says 4 s, which phones rely on.
By reading, and not shown: `returns` from a node that is out takes back its own seat first, and can then be refused for the others if the group is full.

## Cost

None.

## Tests

`organisation::a_refused_direct_conversation_leaves_no_group_behind` is the case that showed it, and passes now. `bad_input::a_card_that_is_refused_moves_nobody` and
`locks::a_stream_is_not_resumed_from_a_place_that_is_no_cursor` fail on the old program.

## Attempts to break it

A second reader went through the commands that take more than one step, and so found the cards and `returns`.
