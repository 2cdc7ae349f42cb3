# Devices that had been off for a month wrote unreadable sticks

**Fixed.** B9. Late. Found by an outside test of the operator's tools, mail and disks.

## How it showed

They were started together, talked for a minute, and parted. The first stick brought no message.

## Cause

Their mail keys had been erased, and were renewed only when mail was written.

## Fix

That of [the mail keys under expiry](bug-expiry-left-members-with-no-mail-key.md): members in reach keep a live one.

## Cost

No more.

## Tests

The case `mail/shelved_devices_first_stick`.
