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

## Why one holder is not enough

That was run again: without the condition K32's test passes, and `reunions::one_yes_takes_what_the_question_named_and_answers_for_all_members` fails. A lone starter who had not heard of its own removal signs the same bytes as one who has, and no other node has seen when. So to wait for the first is to let anyone who was ever removed stop every member's messages.
