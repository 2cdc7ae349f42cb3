# Bringing back the only admin after a ruling opened the group

**Fixed.** I51. Leak. Found by an outside test of lost devices and admins.

## How it showed

An officer's thief revoked the only admin. After the ruling and `bring-back` the group had no admins, and any member could add an outsider.

## Cause

The list named her old seat, and she no longer counted as revoked.

## Fix

That of [I49](bug-an-admin-who-was-brought-back-was-none.md).

## Tests

The case `losses/ruling_opens_a_victims_group`.
