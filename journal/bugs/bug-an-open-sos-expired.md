# An open SOS expired with its messages

**Fixed.** I1135. Loss. Found by reading the manual.

## How it showed

Where messages expire, a call with no news went from every screen, though nobody had closed it.

## Cause

Nothing renewed it, for fear that a node which had missed the closing would ring everyone for ever.

## Fix

The caller's node renews it at half of the time to keep, with its responders. A closing that expires leaves a stub of five bytes, so a late renewal rings nobody and is answered with the closing.
A call still expires if its caller's device stays off for that long, until it is on again.

## Test

In `sos_callers`: `it_outlasts_the_time_for_which_messages_are_kept_with_its_position_and_responders` and `a_caller_who_missed_a_closing_that_has_expired_rings_nobody_again`.
