# A member can hold up another's messages until a tap

**Open.** K85. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

It writes under an epoch whose updates never come. Answer, and remove it.

## Likely cause

Such a message may show a removal that the reader lacks, so its user is asked.

## What was tried

The wait ended by itself, with no question. The liar then cost no tap, but four tests of `forerunners` failed, with a removed member reading the answer to a message that had shown it to be out.

The liar sends what an honest remover does whose device dies between its message and its removal, and it can stay as silent. So the reader either asks in both cases or leaks in one. It asks, once for all the lies.

## Test

`readers::known_issue_messages_under_epochs_whose_updates_never_come_cost_a_sender_no_answer`.
