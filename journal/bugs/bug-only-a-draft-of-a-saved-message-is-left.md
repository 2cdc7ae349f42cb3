# A saved message does not reach all its readers if only a draft of it is left

**Fixed.** Loss. Found by a developer.

## How it showed

A message was saved, and then all three sealed copies were lost. The sender's backup had the text from before it was sealed, but the sender had been removed meanwhile, so a member who was owed it never got it. That was [three seeds in 115,000](../lost-messages.md#thirteen-seeds-and-a-denser-swarm).
A reader who has been removed meanwhile is left out likewise.

## Cause

The draft does not say that it was ever sealed, nor for whom.

## What was tried

The same disk comes of a run in which the draft was never sealed. To seal it there for someone who has been removed would break the fourth promise.
[Five designs without drafts](../lost-messages.md#could-drafts-go-altogether) were weighed, and each breaks another promise, promises less, or does not help here.

## Cost

None.

## Tests

`old_disks::known_issue_a_saved_message_is_read_although_only_a_removed_senders_draft_is_left`, which fails as expected.

## Attempts to break it

A second reader weighed, on paper, letting a removed sender seal its leftovers under the last epoch that it was in. That epoch lists those who were removed with or after it, and any thief could call a text a leftover. The argument stands.

## How it ended

A backup's draft now [goes back to its user](../drafts-in-backups.md). Its tests are now plain ones, in `old_disks.rs`.
