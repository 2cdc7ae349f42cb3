# A removal that was called already done is carried out from a backup, and ends a later seat

**Open.** Wrong answer.

## How it showed

Just after a start, a member asked to remove someone, and its disk was backed up while that waited to be signed. Another member had removed that person first, so it was refused as *already done*.
The person was invited again. The backup was put back, and the person was removed, though nobody had asked since.

## Cause

A waiting removal is of whatever seat its person turns out to have. A restored node knows one that it has signed since by the request that it names. One that was already done leaves nothing in the ledger.

## What was tried

No fix yet. Left to try: record in the ledger that the request was answered, or ask the user before a waiting removal ends a seat that the disk did not know.

## Cost

None.

## Tests

`old_disks::known_issue_a_removal_that_was_called_already_done_is_not_carried_out_from_a_backup`, which fails as expected.

## Attempts to break it

None yet.
