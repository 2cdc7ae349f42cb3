# A block waited for calm air, and went with the disk

**Fixed.** I877. Loss. Found by a test that [a change of the network](../agreeing-after-a-heal.md) turned red.

## How it showed

A user blocked someone and deleted a group, and lost the disk five seconds later. Neither came back, on 2 of 200 new seeds of a quiet network.

## Cause

No copy of the settings left while the node took its air for congested. In a jam that could be minutes.

## Fix

A block, a report or a deletion goes to the backup holders whatever the air, in the lowest class. An acceptance still waits, since many come together and its loss only asks again.

## Tests

Seeds 160 and 166 of `settings_backups::what_was_accepted_blocked_and_deleted_outlasts_a_wipe_and_a_restore` fail without it.
