# A message that waited while expiry was turned off was kept for good

**Fixed.** Security. Found by a tester of the core.

## How it showed

On real processes, a message was written to be kept for a minute, and waited. Another member turned expiry off meanwhile. Every disk then kept it, and its sender was not told.

## Cause

A draft was sealed for its own time or the group's, [whichever was longer](bug-a-waiting-message-gets-a-later-expiry.md).

## Fix

It is sealed for its own, which is what its writer was shown.

## Cost

Two commits for each such sender. What is written on a device that still shows a shorter time, as just after a restore, goes after that time, as it does from one that is cut off.

## Tests

`written_times::a_message_that_waits_while_the_time_is_lengthened_or_turned_off_expires_all_the_same`

## Attempts to break it

A tester tried restarts, restores and an absent reader, on real processes. It held.
