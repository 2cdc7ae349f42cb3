# An officer who had been off revoked a person's old device by name, and the new one read on

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

On real processes, an officer was off while someone's device was replaced. Five seconds after its start, `tidewater lost` with that name said "Revoked", of the old key, in 6 runs of 8.

## Cause

A node asked one contact every 20 s, so each who was off kept it behind for that long.

## Fix

An officer asks all of its contacts when it starts. And `lost NAME` looks again two seconds later, and fails if that device turns out to have been replaced. An officer who is in reach of nobody who knows can't tell.

## Cost

Two seconds for `lost NAME`, and up to 38 sessions when an officer starts.

## Tests

`lost_devices::an_officer_who_starts_hears_at_once_from_whichever_contact_is_on`. No test forces the second look, which needs an answer within those two seconds by a real clock.

## Attempts to break it

A tester ran the first case again, once, and the name was refused.
