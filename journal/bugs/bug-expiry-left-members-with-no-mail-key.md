# With expiry, members had no mail key that could open anything

**Fixed.** C2, C6. Never comes. Found by an outside test of the clients.

## How it showed

After a group had chatted for longer than it keeps messages, its first stick was unreadable. After a minute had been raised to 30 days, every stick was.

## Cause

A key lasted for the shortest time ever chosen, and only mail or the daily refresh drew another.

## Fix

The limit is today's time and that of the shelves still held. A member who is abreast draws a key before half of it has passed, and at once when it grows.

## Cost

[More leaves, and older keys](../ages.md#what-it-costs).

## Tests

`mail::ages::the_first_stick_is_read_however_long_messages_have_been_expiring`, `mail::ages::a_short_time_that_has_been_raised_no_longer_limits_a_mail_key`.

## What failed

To replace the whole leaf each time lost the read keys that were on their way to it.
A liar's time of no seconds then had a node draw keys without end, which `no_made_up_summary_breaks_a_node` showed. A key now lasts for a minute at least.
