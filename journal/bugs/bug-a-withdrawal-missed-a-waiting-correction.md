# A withdrawal missed a correction that still waited

**Fixed.** C1. Wrong answer. Found by an outside test of the clients.

## How it showed

After a restart out of reach, a corrected and then withdrawn marker stayed on every map. Two briefs stood, and withdrawn words were forwarded.

## Cause

Versions and pins are noted when they are sealed, and nothing looked at the outbox.

## Fix

The drafts of a correction, a brief's `replaces` and `Node::is_void` all read `Node::waiting`, which scans the drafts. To note them on acceptance would have needed an undo for each that becomes unsent. A pin or an unmark that is sent anew follows new IDs, as a correction did.

## Test

`second_thoughts::a_withdrawal_a_brief_and_a_forward_go_by_the_users_messages_that_still_wait`
