# Members who have both moved never find each other

**Open.** K76. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

Nor is a joiner found who moves after giving its card, or a wiped and moved node with a bare secret. Add the new card.

## Likely cause

Neither has an address of the other that still works.

## Test

`old_disks::known_issue_a_member_that_is_wiped_and_moved_gets_back_with_a_bare_secret`.
