# Only a removed sender's draft is left

**Open.** K13. Loss. Found by a reading of the documents, the tests and the journal.

## How it shows

If its other holders' disks are lost, a saved message is read only once its sender is invited again, and sends it anew.

## Likely cause

A backup has the draft and not the sealed message, and someone who is out can't seal.

## Why no rule mends it

All three disks that had the sealed message have lost it: two are destroyed, and the sender's is back at a backup from before the sealing.

Take a second run from the same backup. In it the draft is never sealed: its sender learns that it is out, is told that the message is unsent, and discards it. Then the same three disks are lost.
The restored sender and the last member now have what they have in the first run, so whatever they do in one they do in the other. To deliver the draft would show a message that its author was told had not gone,
and had thrown away, from someone who is out. `old_disks::a_draft_that_its_sender_has_discarded_is_not_sent_when_only_a_backup_of_it_is_left` is that run.

Only the user knows which it was. So the text is kept and offered to them.

## Test

`old_disks::known_issue_a_saved_message_is_read_although_only_a_removed_senders_draft_is_left`.
