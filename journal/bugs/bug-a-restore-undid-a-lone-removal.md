# A restore undid the removal of the only other member

**Partly fixed.** I347. Security. Found by an outside test of the operator's tools.

## How it showed

Ana removed Lou, who was off, from a group of the two. She lost her disk, and restored a backup or her identity. With all colleagues in reach, the group listed Lou again, and Lou read her next message.

## Cause

A removal outlasts its starter's disk on the disks of other members. Here there was none, and Lou had not heard.

## Fix

Such removals go into the keepsake, which three members of the user's other groups hold. One that a copy brings back, and that the disk lacks, became a question. It is now [taken again as it was signed](../lost-disks.md#removals).
They follow the rest of a copy, and only if there are any, so no other copy changes.

**The wait.** The group's doubt ended on Lou's own word, so a message that was written before any trustee had answered was read. A group of two now also waits for a copy from someone else, or until the node's other groups have heard all their members, or for a tap.

A wiped node's papers name its other groups, so it also waits for the acquaintances in those that are not back: `a_wiped_node_waits_for_the_members_of_the_groups_that_its_papers_name`.

**What is left.** A wiped node with no papers that has heard of no other group has the inputs of one that is in none. A larger group does not wait, since one dead member anywhere would then stop them all. And a trustee's hello does not say that a copy follows, so on a thin link the wait can end first.

## Cost

Three copies go out within two seconds of such a removal, each up to 1,500 bytes longer for it. After a lost disk, a private conversation needs a trustee in reach, or a tap.

## Tests

`reports_of_losses::the_removal_of_the_only_other_member_outlasts_the_disk`, `a_node_that_reaches_only_the_removed_person_waits_for_its_trustees`, `a_restored_pair_goes_on_once_a_trustee_has_answered_or_at_a_tap`, and `known_issue_a_wiped_node_that_knows_of_no_other_group_waits_for_its_trustees` for what is left.
