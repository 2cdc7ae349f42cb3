# A summary hid the time to keep, and expired messages were kept for good

**Fixed.** Security. Found by a tester of the core.

## How it showed

A group kept messages for a minute, wrote one, turned expiry off, and made 1,000 more updates. A member who was off, wiped or newly invited came in time to be shown the message, and never erased it.

## Cause

A node erases nothing sooner than the shortest time that the ledger has chosen, since any member can write a shorter one into a header. It learned that time from the updates in memory, and these had been folded away.

## Fix

The ledger's settings have the shortest time ever, so every summary has it.

## Cost

About 40 bytes in each summary of a group that has chosen a time, which changes the wire and the disk.

## Tests

`expiry::whoever_begins_at_a_summary_after_the_time_was_lengthened_erases_with_the_rest` failed before.

## Attempts to break it

A tester repeated it on real processes with a member who was off, wiped or newly invited, after 70 and after 1,000 updates. All six were shown the message and erased it.
