# An upgrade revived an old report of a loss, and held messages

**Fixed.** W5. Stuck. Found by an outside test of the operator's tools and the disk.

## How it showed

A device had turned up, and another member had added it again. After the upgrade its reporter's urgent message waited on a question, and `found` did not release it.

## Cause

A fix had made a question of every seat of a reported device, and nothing marked those that were there before.

## Fix

The step to format 15 marked them as known. That trusted a thief too (I57), so the user is now asked once. `found` ends the question, unless a removal is in question too.

## Cost

None.

## Tests

`reports_of_losses::a_device_that_is_found_is_asked_about_no_more`, and for the upgrade the case `losses/upgrade_revives_lost_report`.
