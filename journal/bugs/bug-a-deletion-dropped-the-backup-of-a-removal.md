# Deleting a group dropped the backup of its removal

**Open.** Leak. I1000. Found by an outside test.

## How it showed

Sam removed the other member of a pair, who was off, and left and deleted it. After a lost disk the group was back with that person in it, who read on and got Sam's SOS.

## Cause

The tail of a deleted group was erased. It was also noted only every 2 s, and only while the node was the one member, so a leave at once lost it too.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. A tail is noted whenever a ledger with no other member changes, and outlasts the deletion.

## Cost

Up to 1.5 KB of a deleted group's signed updates stay on the disk and in the copies, with the names in its joins.

## Test

`consent::a_removal_outlasts_the_leave_and_the_deletion_that_follow_it`. The case `consent/deletion_drops_the_backup_of_a_removal`.
