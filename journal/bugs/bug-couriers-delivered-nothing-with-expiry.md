# Where messages expire, couriers and slow sticks delivered nothing

**Fixed.** Never comes. I1170. Found by an outside test.

## How it showed

With `keep 12h` and a daily round trip, one camp read nothing of the other's: no message that was seconds old, no SOS, and none that is kept for good. With `keep 1d`, nor did sticks that take 13 hours each way.

## Cause

A mail key was erased `keep_s` after it was drawn, while it was still the only one that the others knew.

## Fix

A leaf's mail key always lasts for 28 days. Where messages expire the leaf also has three [short keys](../short-mail-keys.md), and the writer seals each epoch to the shortest that lasts about as long as its messages.

## Cost

121 more bytes in such a leaf. Copied mail that was written to old keys opens with a stolen disk for longer, and never beyond the threat model's 28 days. [The design](../short-mail-keys.md#what-it-costs) has both in full.

## Tests

In `mail::ages`: `a_courier_who_comes_less_often_than_messages_expire_delivers_both_ways`, `sticks_that_take_most_of_the_time_to_keep_deliver_on_every_trip`, `a_stick_that_outlasts_the_time_to_keep_delivers_only_what_is_kept_for_good`. The case `mail/slow_sticks_carry_nothing_with_expiry.py`.
