# An upgraded gate carried no mail

**Fixed.** I86. Hang. Found by an outside test of fixes.

## How it showed

A box whose store had been damaged under 0.2.0 had an open gate after the upgrade, and carried no mail.

## Cause

The second fix of [U5](bug-a-damaged-box-stopped-carrying.md) went only by the file `carries-mail`, which a folder of 0.2.0 lacks.

## Fix

The earlier rule is back beside it: an open gate with a store set aside resumes carrying, unless the user has ended that since.

## Tests

The case `upgrades/upgraded_gate_carries_no_mail`.
