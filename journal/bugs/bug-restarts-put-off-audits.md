# Restarts kept lost keepers from being replaced

**Fixed.** S2. Loss. Found by an outside test of the core under stress.

## How it showed

A file's holders were destroyed three hours apart, while the others were restarted each hour. No copy was made, and the file was lost.

## Cause

The next audit, and a keeper's silence, were both counted from the start of the run.

## Fix

`files::audits` keeps both as ages on the disk, and how far the walk had come. An audit that is overdue begins ten seconds after a start.

Counting a silence from when it was first noticed failed: each dead member further down the ranks then got an hour of its own. It is counted from the last answer.

## Cost

A new table, with a write for each four files that are audited. An idle node with files now and then syncs its running time.

## Tests

`keeping::lost_keepers_are_replaced_however_often_the_others_restart`.
