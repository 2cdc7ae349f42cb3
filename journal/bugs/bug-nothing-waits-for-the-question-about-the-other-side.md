# Nothing waits for the question about the other side

**Partly fixed.** K32. Security. Found by a reading of the documents, the tests and the journal.

## How it showed

After a long split, people whom the other side had removed read on until someone answered.

## Cause

The question is about a ledger that the node has not taken, and the gate went only by its own.

## Fix

`ledger/book/allegations.rs` keeps such removals on the disk, and holds sealing.

It first did so for every one. Then a removed member alone held up everyone, which three attack tests and `reunions::one_yes_takes…` forbid. So a second former member has to hold it, as one does a settled removal.

## Cost

Messages wait until one member has answered, also on unattended nodes. A user who has let one such person stay is not asked about the next until a member removes someone.

## Tests

`allegations::`, `out::a_member_who_is_asked_about_the_other_side_writes_nothing_to_those_whom_it_removed`.
