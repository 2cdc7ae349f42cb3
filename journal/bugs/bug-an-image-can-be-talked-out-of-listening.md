# An image can be talked out of listening

**Open.** K27. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

In a group of over 37, one member's forged claim does that. So does a witness whose first page takes over a minute, or 60% loss.

## Likely cause

A listener believes claims about who is missing, and other listeners' pools.

## Test

`overlay::known_issue_a_removed_member_cannot_talk_an_image_out_of_waiting_for_a_large_group`.
