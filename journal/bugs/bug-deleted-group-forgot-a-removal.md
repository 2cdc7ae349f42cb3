# A node that deleted a group and was invited again sealed for someone whom it had removed

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

It applied a removal, left, deleted the group, and was invited again by someone who lacked the removal. The removed member read what it wrote.

## Cause

Deleting erases the ledger and its questions, so it is a wipe of one group.

## Fix

A group that was once deleted is fetched [in doubt](../../docs/spec/sync.md#doubt).

## Cost

Whoever comes back to a group that they deleted waits for every member, or passes them over.

## Tests

`witnesses::a_node_that_kept_its_disk_and_deleted_the_group_still_seals_nothing_for_the_thief`, which is the case that first showed it. It failed before, and passes.

## Attempts to break it

A second reader found nothing, by reading only.
