# Only a removed sender's draft is left

**Open.** K13. Loss. Found by a reading of the documents, the tests and the journal.

## How it shows

If its other holders' disks are lost, a saved message is read only once its sender is invited again, and sends it anew.

## Likely cause

A backup has the draft and not the sealed message, and someone who is out can't seal.

## Test

`old_disks::known_issue_a_saved_message_is_read_although_only_a_removed_senders_draft_is_left`.
