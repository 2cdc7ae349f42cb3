# `tidewater lost NAME` said "Revoked", and left that person's present device in

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

A device was lost and replaced, and later the replacement was stolen. An officer in none of its groups gave its owner's name. The old key was revoked again, and the stolen device read on.

## Cause

The name was looked up in the kit, which has the old key. The officer who had enrolled the new one listed it by what it had called itself, and other officers did not list it.

## Fix

A node lists those whom it has enrolled by the name and role that it signed, and every replacement by those of the device that it replaces. The app offers the same list.
`lost` and `--replaces` refuse a name that has had several devices, and give their IDs, since either may be meant.

The organisation's key is offline, and can't know of a replacement that an officer has made. So `charter revoke NAME` still means the device in its register. It now says so, and `org take` and `org show` name a replacement that is still in use.
Its folder lists the devices that the key has revoked, and it refuses a name that means one of those. It can't know of a device that only an officer has revoked, or another copy of the folder.

## Cost

An ID has to be typed in that case, and to revoke one device twice with the key, as for another `--since` or a `--rule`. One small row for each person whom an officer enrols.

## Tests

`organisation::a_name_does_not_revoke_the_old_device_again_when_its_replacement_is_lost` and `organisation::the_key_refuses_a_name_whose_device_it_has_revoked_before_and_takes_its_id` failed before.

## Attempts to break it

A tester found that it held for a replacement under another name, and for an officer who had been wiped. But where the new device had been enrolled without `--replaces`, another officer's `lost NAME` revoked the old key again, and said "Revoked".
What that tester found has [a file of its own](bug-a-name-revoked-a-lost-device-once-more.md).

A later tester found that [the names of `--uphold`](bug-upholding-a-name-let-a-second-thief-in.md) had no such guard.
