# Someone who was reported lost stayed in the groups that came back later

**Fixed.** Security. Found by a tester of the core.

## How it showed

On real processes, a node was wiped or restored, and its user reported someone lost before one of the groups that they shared had come back. The call answered 200. That group then came back with the lost device in it, which read what the user wrote there.

## Cause

The report went once over the groups on the disk, and nothing remembered it.

## Fix

The node keeps the report until its user invites that person again. In each group that is in doubt after a lost disk, their seat becomes a question, once, so messages wait. It is not ended unasked, since nothing shows whether it was given after the report. The rows are of types that their tables already had.

## Cost

A tap in each such group. A disk that knows of a loss takes every group that it fetches for one that it may have had. So if the device is found, and others invite it, each new group with it takes a tap too, as does each old one after a further loss. A report is itself lost with its disk.

## Tests

`second_disks::someone_who_is_reported_lost_is_asked_about_in_a_group_that_comes_back_later`, `someone_who_is_reported_lost_can_be_let_stay_in_a_group_that_comes_back_later`.

## Attempts to break it

A tester ran the first case again on real processes, restored and wiped: both times the group came back with a question, and the lost device read nothing.
It also read nothing unasked in seven variants, among them restarts, a group with admins, one that the backup had left or deleted, and a second report after an invitation. Each answer let the waiting message go, and a disk that had lost nothing was not asked.
