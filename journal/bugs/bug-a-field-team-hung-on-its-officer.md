# People who were enrolled in the field heard of no revocation once their officer was gone

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

An officer enrolled two people, who made a group. The officer's device died, and another officer revoked one of the two. The other had not heard 90 s later, and wrote to the thief.

## Cause

An officer's enrolment named one contact, that officer. And a node forgot at each start who had it as a contact, while they took it to be level for half an hour.

## Fix

It also names as many of the officer's colleagues as fit in 2,000 characters, up to five. A node calls them all as it joins, and they keep it on their disks.

## Cost

The QR code is denser. An officer who knows no colleague can name none. Whoever was enrolled before gets the new contacts by being enrolled again.

## Tests

`lost_devices::a_revocation_reaches_those_who_were_enrolled_in_the_field_though_their_officer_is_gone`.

## Attempts to break it

A tester ran the first case again on real processes, and the thief read nothing. Someone enrolled in this way also got the notice back after a restore, and after a wipe.
