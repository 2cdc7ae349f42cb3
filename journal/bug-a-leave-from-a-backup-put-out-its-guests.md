# A restored node's leave put out everyone whom it had invited since the backup

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a node was restored and started out of reach, and its user left the group. After the heal the two people whom it had invited since the backup were out, and so was their guest. Nobody had removed them.

## Cause

A leave overturns the leaver's joins that it has not seen. It waited only four seconds for the ledgers in reach.

## Fix

After a lost disk a leave is signed when every member has answered or been passed over, as a message is sealed.

**What is left.** A group that is declined is hidden, so nobody can be passed over in it, and to wait for all would keep its seat for good. One answer does there, and that member may not know of a guest.

## Cost

Such a leave can wait for an absent member, or a tap. Whoever goes on without all who know of a guest still puts that guest out. Any member can invite them again.

## Tests

`early_updates::a_leave_from_an_old_disk_puts_out_none_of_its_guests`, `nor_does_one_from_an_empty_disk`. What is left: `early_updates::known_issue_nor_does_it_to_decline_the_group_there`.

## Attempts to break it

On real processes a tester found that after a wipe, when every group is a request, a plain leave still took one answer. That is mended.
