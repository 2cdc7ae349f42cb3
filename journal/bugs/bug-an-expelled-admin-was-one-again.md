# An expelled admin became one again by a plain invitation

**Fixed.** I66. Leak. Found by an outside test of fixes.

## How it showed

An admin expelled another, and then lost her device, with a generous `--since`. His return was declined. Added later as a member, he was made an admin, and removed his host.

## Cause

The fix of I49 kept the old list due, and any later seat of a victim counted. The ledger does not tell `bring-back` from an invitation, and only one node knows of a refusal.

## Fix

A list is due again only if a ruling has taken back the revocation that ended one of its seats, which I51 needs. So [I49](bug-an-admin-who-was-brought-back-was-none.md) was open again, until `bring-back` itself gave the office back.

## Tests

The case `losses/declined_victim_comes_back_as_admin`.
