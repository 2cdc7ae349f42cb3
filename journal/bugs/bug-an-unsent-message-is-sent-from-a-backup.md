# A message that was called unsent is sent, if every disk forgets its sender's removal

**Fixed.** Wrong answer. Found by a developer.

## How it showed

A message was called *unsent*, since its sender had been removed. The sender was restored to when it waited, and the others to before the removal. It was then sent, and read. That was [one seed in 115,000](../lost-messages.md#thirteen-seeds-and-a-denser-swarm).

## Cause

No disk that is left knows of the removal, or of the word that was said.

## What was tried

The same disks come of a plain restart with no removal, after which the message must be sent. [Five designs without drafts](../lost-messages.md#could-drafts-go-altogether) were weighed, and each breaks another promise or promises less.

## Cost

None.

## Tests

`old_disks::known_issue_a_message_stays_unsent_although_every_disk_forgets_its_senders_removal`, which fails as expected.

## Attempts to break it

A second reader noted that a restored folder, unlike a plain restart, knows that it is a copy, and could hold its drafts back for a tap. But an image does not know, so the case would stay, and a draft can be the last trace of a saved message. It was not built.

## How it ended

A backup's draft now [goes back to its user](../drafts-in-backups.md). Its tests are now plain ones, in `old_disks.rs`.
