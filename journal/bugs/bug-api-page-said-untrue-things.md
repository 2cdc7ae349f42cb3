# The page on the API said things that were not so

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

"After a 4xx nothing has changed", but `direct` to a revoked person left a group each time, and a refused list of cards still gave members new addresses.
`returns` by a member who is no admin was a 403, and yet gave up on those whom it had left out. An officer who was out got its own seat back, and then a 403 for the others.
"Nothing in a request is ignored", but a malformed `Last-Event-ID` was. The stream's comment came after 4 s, not 15.

## Cause

Three commands changed something before their last check.

## Fix

They check first. A bad `Last-Event-ID` is a 400. The page now says 4 s, which phones rely on.
Whether `returns` may invite the others can depend on the seat that it first takes back. If it is refused only then, the answer is a 200 with `refused`.

## Cost

The answer to `returns` has `refused`, and no longer `moved`, which was always empty.

## Tests

`organisation::a_refused_direct_conversation_leaves_no_group_behind` is the case that showed it, and passes now. `bad_input::a_card_that_is_refused_moves_nobody` and
`locks::a_stream_is_not_resumed_from_a_place_that_is_no_cursor` fail on the old program, and so does
`organisation::a_return_that_is_refused_changes_nothing_and_one_that_is_done_in_part_says_so`.

## Attempts to break it

A second reader went through the commands that take more than one step, and so found the cards and `returns`. Nobody has yet tried to break the fix of `returns`.
