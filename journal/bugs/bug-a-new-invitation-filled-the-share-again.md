# A deleted group's files filled their sender's share again after a new invitation

**Fixed.** H2. Stuck. Found by [an outside test of the fixes to copies](bug-what-the-second-fixes-missed.md).

## How it showed

A user filled their share, left, deleted the group and was invited again. The old files stayed hidden, and no new one could be sent in any group.

## Cause

The vault left out the files of groups that were deleted just then.

## Fix

Each file that is on the disk at a deletion gets a row, and is in no sender's share for as long as it stays.

## Cost

That row.

## Tests

`shifts::a_deleted_groups_files_stay_out_of_their_senders_share…`, and the case `copies/invited_again_holds_the_cap`.
