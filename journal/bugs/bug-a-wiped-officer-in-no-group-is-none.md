# An officer who is in no group is none after a lost disk

**Fixed.** Other. Found by a tester of the operator's tools.

## How it showed

Their identity was restored, and the node belonged to no organisation. The field guide said that the identity is all that needs a backup.

## Cause

A certificate comes back from the ledger of a group, and there is none.

## Fix

Each node leaves its profile with its contacts, once in a run. They call it from then on, and hand the profile back when it answers that it has no organisation.
It is signed by the node's own key. A bare certificate would not do, since anyone can found an organisation and certify any key.

It takes one contact who has heard from the node since its enrolment, and has kept its own disk. The list of colleagues from the kit does not come back, as it does not by a group.

## Cost

A new frame, so the wire format is 9. It is sent to six contacts after each start, and a node keeps 38 profiles at most. A contact who thinks the node level calls only after half an hour, so it can take that long.

## Tests

`forgotten_notices::an_officer_in_no_group_who_is_wiped_is_an_officer_again` was the known issue. The test after it has restarts, a second wipe and a revocation.

## Attempts to break it

A tester wiped an officer, on real processes. It was one again within 20 s of a contact's restart, and without that not in 150 s.
