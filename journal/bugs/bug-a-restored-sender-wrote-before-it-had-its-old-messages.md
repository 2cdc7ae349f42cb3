# A restored or wiped sender's messages were shown out of order, with every holder in reach

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

In 10 seeds of 10 after a restore, and 8 of 10 after a wipe. On real processes it followed 54 of 120 lost disks, with no split and no pause.

## Cause

The listening waited for ledgers, and not for the node's own messages. So the next one followed nothing.

## Fix

The hello that answers a listener says where the listener's four latest runs end there. The listening goes on until those are back, or two pulls from that member have come to their end.
Own messages are fetched first. After a lost disk a holder who falls silent is not given up: it is named in `unheard` after 20 s, and the user can pass it over.

## Cost

A field in the hello, and a new request. A wiped node behind 12,000 messages on 2 Mbit/s wrote after 3.6 s instead of 0.7 s, when that was first measured.
A plain restart waits for nothing, unless one of its own messages is missing for good. A member who drags out a pull can hold up a start after a lost disk until it is passed over.

## Tests

`order::a_restored_sender_in_reach_of_its_old_messages_is_shown_in_order` and `order::a_wiped_sender_in_reach_of_its_old_messages_is_shown_in_order` showed it, and pass now, as does
`scenarios/regressions/sender-writes-before-its-old-messages-are-back.toml`. `order::a_restored_sender_waits_for_a_holder_who_answers_and_then_falls_silent` and
`order::a_holder_who_keeps_a_restored_sender_waiting_is_named_and_can_be_passed_over` cover the silent holder. On real processes, the profile `order` held in its one run since.

## Attempts to break it

A second reader had a member claim messages that it never gave. That [held up even a plain restart](bug-a-liar-holds-up-a-restart.md), which is fixed.

A second reader broke it with [a message that its holder withholds](bug-a-wiped-sender-missed-a-withheld-message.md), which is fixed. Wipes and restarts of a sender whose older messages had expired held nothing up for long.
