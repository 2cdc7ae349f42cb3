# A member can hold up another's messages until a tap

**Open.** K85. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

It writes under an epoch whose updates never come. Answer, and remove it.

## Likely cause

Such a message may show a removal that the reader lacks, so its user is asked.

## Test

`readers::known_issue_messages_under_epochs_whose_updates_never_come_cost_a_sender_no_answer`.
