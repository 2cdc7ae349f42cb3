# Turning expiry off left a sender *ahead* for ever

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

A reader was away until a message had expired, and expiry was turned off meanwhile. A day later none of that sender's later messages was in its inbox. So it was for any reader who was wiped afterwards.

## Cause

A gap was given up only when the message behind it expired, and that one was kept for good.

## Fix

A message says which of its predecessors expire sooner than itself, and after how long. Its reader gives those up once it has run for that time and two spans more.
Whatever then comes from before is *late*, also from the sender's other runs, which used to be shown out of order. A missing message that is kept for good is never given up by itself.

## Cost

A new kind of `After` on the wire, in the first message after a change of the time, and a new table. The mark stays for up to the old time and a quarter.

## Tests

`expired_gaps::a_reader_who_missed_an_expired_message_is_shown_those_that_are_kept_for_good` showed it, and passes now.
`expired_gaps::a_reader_who_is_wiped_long_after_an_expiry_and_starts_again_is_shown_what_is_kept_for_good` and `expired_gaps::messages_that_were_given_up_for_expired_and_come_after_all_are_late` also fail without the fix.
`expired_gaps::a_message_that_is_kept_for_good_is_never_given_up` is the control.

## Attempts to break it

A second reader changed the time at random, with restarts, wipes and a reader away. That broke it [where there were two gaps](bug-a-later-gap-hid-earlier-messages.md), which is fixed.
