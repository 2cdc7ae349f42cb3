# A message was reported as sent after a removal, and the removed member read it

**Fixed.** K20. A false alarm of the verdict. Found by a drill on 12,000 processes.

## How it showed

Once, on [changes that are not merged](../twelve-thousand.md#the-runs). The call was at 104.0 s, the removal was applied at 105.7 s, and the message was "sent" at 106.5 s.

## Cause

A director that is behind writes a call down late, so another machine's `shown` comes first. The message was then filed with no call, and the sender's `sent` did not count as first hand.
Its `saved` was taken for the sealing, and a removal between the two was called a leak.

A history with those intervals gives the same alarm. The run's own events are gone, so it can't be proved that this is what happened there. A reading of the node found no way to seal after a removal.

## Fix

The sender's `accepted` claims the call, if the message has none yet. It costs nothing.

## Test

`removal::a_call_that_is_written_down_after_a_showing_does_not_move_the_sealing` failed without it. It has both orders, so a real leak behind a late call is still caught.
