# Nothing waits for the question about the other side

**Open.** K32. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

After a long split, people whom the other side removed read on until someone answers. Answer before you write.

## Likely cause

The question is about a ledger that the node has not taken, and the gate goes only by its own.

## Test

`out::known_issue_a_member_who_is_asked_about_the_other_side_writes_nothing_to_those_whom_it_removed`.
