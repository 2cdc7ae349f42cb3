# An upgraded box withheld a removal

**Fixed.** I84. Leak. Found by an outside test of fixes.

## How it showed

A box that held an old, unrelated revocation handed out none of the mail of 0.2.0, and said nothing. A member missed an order and a removal, and wrote for the removed member.

## Cause

The fix of [I50](bug-an-upgraded-box-served-a-revoked-device.md) withheld each such bundle, and the reader took it for gone.

## Fix

That fix is undone, so I50 is open again.

## Tests

The case `upgrades/upgraded_box_hides_a_removal`.
