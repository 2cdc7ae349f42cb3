# A revocation reached no group in the officer's own camp

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

On real processes, an officer and a group of three were cut off from the rest of a kit of 60, with no multicast between them. The officer revoked one of the three, and was told that it was done. The group never heard, and the thief read on.

## Cause

A notice went to the officer's six contacts, and to peers with which it had a session. No other colleague was ever tried, though its kit has every address.

## Fix

While one of its contacts is silent or lost, an officer who holds a notice tells its whole kit, one after another. It goes once round at four a second after news or a start, and from then on at one in five seconds. It pauses under congestion.

## Cost

Openings to devices that are off, for as long as a contact is. By arithmetic the first round takes 15 s for 60 people, and 50 minutes for 12,000. The airtime was not measured.

## Tests

`lost_devices::a_revocation_reaches_an_officers_own_camp_though_none_of_its_contacts_is_there`

## Attempts to break it

A tester ran a kit of 60 twice, on real processes. The thief was out in 12 s.
