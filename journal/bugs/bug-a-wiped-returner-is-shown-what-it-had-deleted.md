# A wiped returner is shown again what it had deleted

**Partly fixed.** I330. Wrong answer. Found by an outside test of changes of shift.

## How it shows

Someone deletes a group, is added again, and loses their disk. The messages of their earlier seat are in their inbox again.

## Cause

How far each sender had been shown at the deletion is only on that disk. The keepsake has the seat that was given up, and counts only while that is the last.

## Fix

The counts that `messages::bygones` keeps go into the keepsake, in the room that is left, and are put back. They are the very rows of a disk that was not lost, so [what came after the deletion](bug-what-came-while-a-group-was-hidden-was-never-shown.md) is still shown.

If they come after the messages, as they do for a backup that has those, the deletion is [done again](../lost-disks.md#a-deleted-group).

## What is left

The messages are shown until a backup holder has answered. A wiped node does not know that it has any, and a backup's log is there before any peer is. Those that came back after a newer message stay. To show too much loses nothing.

## Built, and not merged: fetch nothing meanwhile

A node in doubt that has had an earlier seat fetched no messages until a copy had come, or every member had answered. [The patch](../two-trials-of-lost-disks.patch) has it.
With only a member in reach who is no backup holder, the deleted order was no longer shown. But after 120 s neither was the new one, which it had never deleted. That befalls each wiped returner, also one who has deleted nothing, and a backup's log is not helped at all.

## Tests

`settings_backups::what_a_returner_had_deleted_goes_from_a_backup_that_still_has_it`, `settings_backups::a_wiped_returner_is_not_shown_what_it_had_deleted_and_is_shown_the_rest`, and the case `restores/wiped_returner_is_shown_what_it_deleted`.
What is left: `settings_backups::known_issue_a_wiped_returner_that_reaches_no_backup_holder_is_shown_only_the_rest`.
