# A draft from a backup was shown after what its sender had since written on another disk

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

On real processes, with right clocks and everyone in reach. "Cross the bridge" waited in a backup. The device was wiped, or given an older backup, and sent "Do NOT cross the bridge".
Then the backup was put back. Readers were shown the draft last and unmarked, and its clocks were lifted so that the app had it last too.

## Cause

A message is late if a later one names its run. The other disk never knew that run. Its messages came back, and the draft was sealed to follow them like a new one.

## Fix

A leftover that was in a backup says so, by its own number among its `run_ends`. A reader who has been shown one of that sender's with a higher steady wall clock gives it as *late*, with its own clocks.
The sender does the same with its own copy, and does not call it saved if such a message has come back. It does not say so if it knows of an older message with a later date, since its clock was then set back.

**Still open** if the other disk's clock was set back, or both wrote in one second. Two lives that never heard of each other leave nothing else that puts them in order.
What is left to try is narrower: a disk that has never lost a life knows that its drafts are older than all that it lacks. That needs another sign in the envelope, and is wrong for an image that has not been found out.

## Cost

Such a draft is outside the inbox. So is one that is really the newer, if it was written under a clock that had been set back, before its older messages were heard of, and was then put back from a backup.
The inbox's row on the disk has two more short lists, and such a leftover has one more number.

## Tests

`order::a_leftover_in_a_backup_is_late_after_what_another_disk_has_sent_since` failed before.
`order::known_issue_a_leftover_in_a_backup_is_late_too_if_the_other_disks_clock_was_set_back` shows what is left.

## Attempts to break it

A tester put back two drafts on real processes after a wipe and after an older backup, with a reader who was away or wiped, with a kill before they were sealed, and twice over. In all six cases both were late, and the app had them in the order of writing.
Where no other disk had written they were in the inbox.

## How it ended

A backup's draft now [goes back to its user](../drafts-in-backups.md). Its tests are now in `unsent.rs`.
