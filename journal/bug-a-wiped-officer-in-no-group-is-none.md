# An officer who is in no group is none after a lost disk

**Open.** Other. Found by a tester of the operator's tools.

## How it showed

Their identity was restored, and the node belonged to no organisation. The field guide said that the identity is all that needs a backup.

## Cause

A certificate comes back from the ledger of a group, and there is none.

## Fix

None in the program, and none was tried. A contact could hand the certificate back, which takes a new field in a bulletin. The guide now says to keep such an officer in a group, or to copy their whole folder.

## Cost

None.

## Tests

`forgotten_notices::known_issue_an_officer_in_no_group_who_is_wiped_is_an_officer_again`.

## Attempts to break it

None yet.
