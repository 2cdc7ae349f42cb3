# The app reversed a restored sender's messages, though the inbox was right

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

A sender was restored with its clock an hour behind, and wrote before it had heard anyone. The inbox had "Cross the bridge" and then "Do NOT cross the bridge". The app and its export had them the other way round.

## Cause

A message gets its clocks when it is accepted, before it is known what it follows. The app sorts by the clocks.

## Fix

The inbox keeps the clocks of the last message that it has shown from each run, and lifts a message above those of the runs that it follows. They are cleared when that message expires.
The sender's own client is told by a `dated` event. The index moves an entry whose clocks have changed, as when one that came ahead is shown.

## Cost

A new kind of event, and the disk format is 7. While such a message still waits, its sender's screen may have it above the older ones. One that is ahead may stand too high until the missing one comes.

## Tests

`clocks::the_app_keeps_the_order_of_the_inbox_for_a_restored_sender_whose_clock_is_behind` is the case that showed it, and passes now, on the sender's screen too.
`clocks::the_app_keeps_the_order_of_a_restored_senders_messages_that_wait_through_another_start` has leftovers, and `send_order::a_message_that_came_ahead_moves_below_the_one_that_it_turns_out_to_follow` one that was ahead.

## Attempts to break it

A second reader showed that the first fix missed the sender's own screen and leftovers, and replaced it.
Another moved entries at random in 200 histories, and the index always ended in the right order (`send_order::however_often_messages_are_moved_…`).
A third restored a real sender three times, each time with its clock further behind. Its readers had all 27 messages in order, even one who was away throughout.
But the sender's own screen was wrong: a leftover of its own that came back counted as overtaken, and so was not lifted. Now it is.
`clocks::a_sender_who_is_restored_again_has_the_order_that_its_readers_have` fails without that. Nobody has yet tried to break it.
