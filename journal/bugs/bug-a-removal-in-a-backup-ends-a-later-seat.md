# A removal that was called already done was carried out from a backup, and ended a later seat

**Fixed.** Wrong answer. Found by a developer.

## How it showed

Just after a start, a member asked to remove someone, and its disk was backed up while that waited to be signed. Another member had removed that person first, so it was refused as *already done*.
The person was invited again. The backup was put back, and the person was removed, though nobody had asked since.

## Cause

A waiting removal was of whatever seat its person turned out to have. A restored node knows one that it has signed since by the request that it names. One that was already done leaves nothing in the ledger.

## Fix

A waiting removal notes the seat that its node knew of. If the disk turns out to be an old one, it ends no later seat. It is called already done, and the later seat becomes a question, so nothing is written to that person until the user has answered.
Recording the answer in the ledger would not do, since that record can be lost with the disk.

## Cost

A tap, after such a restore. If the request did mean the later seat, and the disk was lost before it was signed, *already done* is true only of the seat that the node knew of.
[An image that nothing gives away](bug-image-that-nothing-gives-away.md) still ends the later seat, as a plain restart has to.

## Tests

`old_disks::a_removal_that_was_called_already_done_is_not_carried_out_from_a_backup` failed before, and passes. `old_disks::a_removal_from_a_backup_that_may_mean_a_later_seat_is_a_question_and_no_other_is`.

## Attempts to break it

A tester put such a backup back on real processes, and killed the node again before it had heard anyone. The later seat stayed and became a question, and the next message waited. A removal that had been signed since was not signed again.
