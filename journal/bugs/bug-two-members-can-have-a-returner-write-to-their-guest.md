# Two members can have a returner write to their guest

**Open.** K23. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

That takes being all that it reaches while its ledger is coming. An image can also write then, before it is found out.

## Likely cause

A returner takes two members' word for the head.

## Test

`advances::known_issue_two_members_who_are_all_that_a_returner_reaches_cannot_have_it_write_to_their_guest`.

## Why no question ends it

By the returner's ledger the two are members, and it has been shown no removal. If it waited for their ledger, they could sign a real invitation of the same guest.
