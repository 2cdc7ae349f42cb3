# After a lost disk the buzzer was silent for five minutes

**Open.** Silent alarm. I1011. Found by an outside test.

## How it showed

An SOS was listed as ringing, and neither the buzzer nor a client that waited at `/v1/alarms` was told.

## Cause

The group stopped being a request with no event.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. Each such change that no command or seat brings logs a `request` event, and a copy is acted on as it arrives.

## Cost

One event for each group that comes back.

## Test

`consent::an_event_says_when_a_group_is_a_request_no_more`. The case `consent/buzzer_silent_after_a_lost_disk`.
