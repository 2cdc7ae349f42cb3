# An SOS lacked a position that its caller's node had been given

**Fixed.** I1134. Wrong answer. Found by an outside test.

## How it showed

A position within a minute of the last was called "Noted" and never sent. A call had "no position yet" while its caller was on the map. From a full disk no position followed, and a typed one got 404.

## Cause

A position that could not be sent at once was dropped, and its error was hidden. A call began only with an earlier call's position.

## Fix

The latest position is stored, and is sent when its turn comes or there is room. A call begins with the shared location. The caller's steps may use the disk's reserve. Each position that is given during a call costs one sync.

## Test

In `sos_callers`: `a_position_that_comes_too_soon_is_sent_after_its_minute_and_a_restart`, `it_begins_with_the_location_that_its_caller_shares` and `positions_leave_a_full_disk`. Each has a case in `sos/`.
