# A name revoked an old device once more, if the new one had been enrolled as no replacement

**Fixed.** Security. Found by a tester of the fixes for revocations.

## How it showed

On real processes, someone was enrolled again without `--replaces`. When that device was stolen, another officer's `tidewater lost Ana` said "Revoked", of the old key, and the thief read on.

## Cause

[The first fix](bug-a-name-revoked-the-old-device-again.md) refused a name only if it knew of a replacement.

## Fix

`tidewater lost` refuses a name whose device has been reported already, and says which ID to give.

## Cost

To report a device a second time takes its ID.

## Tests

`a_name_does_not_revoke_the_old_device_again_when_its_replacement_is_lost` has that step now.

## Attempts to break it

A tester ran the first case again on real processes. The officer who knew only the old device was refused, and so was the one who knew both.

A later tester found that [the names of `--uphold`](bug-upholding-a-name-let-a-second-thief-in.md) had no such guard.
