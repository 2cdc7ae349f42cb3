# After a restore, someone who had been added again was asked about

**Fixed.** I421. Wrong answer. Found by an outside test of fixes. [The fix of I347](bug-a-restore-undid-a-lone-removal.md) had caused it.

## How it showed

Ana removed the only other member of a group, and added them again. After her restore the node said "Removed, and still in", and her messages waited.

## Cause

The trustee's copy came before the ledger. Its question was of the kind that follows a person into later seats, since another member may have given one in ignorance.

## Fix

The question is now about that one seat. That supposed that only the user can have given a later one, [which is false](bug-a-lone-removal-is-lost-to-a-later-seat.md). The entry also leaves the keepsake once its person is back.

## Cost

None.

## Tests

`reports_of_losses::nobody_is_asked_about_a_lone_removal_whose_person_was_added_again`, and the case `restores/person_who_is_back_is_asked_about`.
