# A restore undid the removal of the only other member

**Partly fixed.** I347. Security. Found by an outside test of the operator's tools.

## How it showed

Ana removed Lou, who was off, from a group of the two. She lost her disk, and restored a backup or her identity. With all colleagues in reach, the group listed Lou again, and Lou read her next message.

## Cause

A removal outlasts its starter's disk on the disks of other members. Here there was none, and Lou had not heard.

## Fix

Such removals go into the keepsake, which three members of the user's other groups hold. One that a copy brings back, and that the disk lacks, becomes a question, for which messages wait.
They follow the rest of a copy, and only if there are any, so no other copy changes.

**What is left.** The group's doubt ends on Lou's own word, so a message that is written before any trustee has answered is read. So it is if the user has no other group.
To wait for the trustees would hold up every private conversation after a restore until someone from elsewhere is in reach, and a wiped node does not know who they were. That was not built.

## Cost

Three copies go out within two seconds of such a removal, each some 50 bytes longer for it.

## Tests

`reports_of_losses::the_removal_of_the_only_other_member_outlasts_the_disk`, and `known_issue_a_restored_node_that_reaches_only_the_removed_person_waits_for_its_trustees` for what is left.
