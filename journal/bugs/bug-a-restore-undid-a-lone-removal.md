# A restore undid the removal of the only other member

**Partly fixed.** I347. Security. Found by an outside test of the operator's tools.

## How it showed

Ana removed Lou, who was off, from a group of the two. She lost her disk, and restored a backup or her identity. With all colleagues in reach, the group listed Lou again, and Lou read her next message.

## Cause

A removal outlasts its starter's disk on the disks of other members. Here there was none, and Lou had not heard.

## Fix

Such removals go into the keepsake, which three members of the user's other groups hold. One that a copy brings back, and that the disk lacks, became a question. It is now [taken again as it was signed](../lost-disks.md#removals).
They follow the rest of a copy, and only if there are any, so no other copy changes.

**The wait.** The group's doubt ended on Lou's own word, so a message that was written before any trustee had answered was read. A group now also waits for a copy from someone who is not in it, or until the node's other groups have heard all their members, or for a tap.

A wiped node's papers name its other groups, so it also waits for the acquaintances in those that are not back: `a_wiped_node_waits_for_the_members_of_the_groups_that_its_papers_name`.

**Any group waits.** At first only a group of two did, for fear that one dead member anywhere would stop them all. But one copy from outside ends the wait. So it takes a group that has all three holders in it, as a large one often does, or a node that has left no copy. That group then waits for a silent member of any other, until the tap that the other needs anyway.
Who has handed back a copy, or was passed over, is now kept for that life. A holder does so only once, and a group that is joined after a restart would have waited again.

**A slow copy.** A holder's answer is short, and its copy may be 24 KB. With 250 lost devices in it, the removed person read the message at 9.6 kbit/s, and not at 32 or 64.
The answer now says that a copy follows. That is a third value of a byte that it had, so no hello has grown.

Of 159 simulated histories, 21 differ for these two changes. None ends with another verdict.

**What is left.** A wiped node with no papers that has heard of no other group has the inputs of one that is in none.

## Cost

Three copies go out within two seconds of such a removal, each up to 1,500 bytes longer for it. After a lost disk, each group needs one backup holder from outside it in reach, or all members of the other groups, or a tap.

## Tests

`reports_of_losses::the_removal_of_the_only_other_member_outlasts_the_disk`, `a_node_that_reaches_only_the_removed_person_waits_for_its_trustees`, `a_restored_pair_goes_on_once_a_trustee_has_answered_or_at_a_tap`, and `known_issue_a_wiped_node_that_knows_of_no_other_group_waits_for_its_trustees` for what is left.

`the_removal_of_several_who_were_all_the_others_outlasts_the_disk` and `a_lone_removal_outlasts_the_disk_although_its_copy_is_slow` failed before. `a_later_group_does_not_wait_again_for_a_copy_after_a_restart` bounds the cost.
