# A removed member who reaches a newcomer first keeps them

**Partly fixed.** K35. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

It reads what they write, and both sides report a schism. Confirm a join by voice.

## Likely cause

The newcomer has a seat in two ledgers that refuse each other, and keeps the first.

## Why no rule picks the right side

This is by reasoning. Take two histories. In one Ana's device is stolen and removed, and its thief signs everyone else's removal in the old past, and invites the newcomer first. In the other the rest were stolen and Ana removed them, and their thief signs her removal, and invites the newcomer second.
The newcomer gets the same bytes at the same times, and must leave the first side in one and stay in the other. To go with the larger side is a vote, which a thief wins by inviting keys of its own.

Only its user can know. The node could seal nothing until they have chosen, once it has heard both sides. That was not built. It would not save what was written before the second side came.

## Test

`ledger::known_issue_a_removed_member_who_reaches_a_newcomer_first_does_not_keep_them`.

## The newcomer is asked

That is now built: `bootstrap_peer::on_rival`. It asks once, within a day of its first ledger, about everyone who is not in both. Newcomers on the two sides of an honest schism pay a tap for it too.
The test is `ledger::a_newcomer_with_a_seat_in_two_rival_ledgers_writes_to_neither_until_its_user_has_chosen`. A thief that shows a made-up rival first uses the question up.
