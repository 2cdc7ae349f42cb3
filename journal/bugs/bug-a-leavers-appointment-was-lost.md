# An admin whose maker had left was lost at a heal

**Fixed.** I2. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

In a split Ana made Dan an admin and left, and Ben made Cy one. After the heal Dan was none.

## Cause

`amended` counted a making only if its author was still an admin.

## Fix

It also counts if the author's seat has ended without cause, and whatever ended it or unmade them had seen the making.

## Tests

The case `seats/leavers_appointment_is_lost`.
