# A removed member who reaches a newcomer first keeps them

**Open.** K35. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

It reads what they write, and both sides report a schism. Confirm a join by voice.

## Likely cause

The newcomer has a seat in two ledgers that refuse each other, and keeps the first.

## Test

`ledger::known_issue_a_removed_member_who_reaches_a_newcomer_first_does_not_keep_them`.
