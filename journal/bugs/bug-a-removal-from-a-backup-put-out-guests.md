# A restored node's removal put out everyone whom that person had invited since the backup

**Fixed** by [the waiting list](../membership.md): after a removal without cause such guests are named, and one tap lets them in (`second_disks::the_guests_whom_a_removal_from_an_old_disk_had_not_seen_wait_for_one_tap`). The rest of this is from before that.
Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a node was restored and started out of reach, and its user removed someone. After the heal the two people whom that person had invited since the backup were out too, though the node had long known them.

## Cause

A removal overturns the joins by its person that it has not seen. It waited only four seconds for the ledgers in reach, [as a leave once did](bug-a-leave-from-a-backup-put-out-its-guests.md).

## Fix

One was tried, and undone: the removal waited until one member's ledger was here. It had then also seen whomever a thief had invited after the user asked for it, so that guest stayed, and read.
The node can't tell such a guest from one that it has forgotten. An invitation mends the one harm, and nothing mends the other.

## Cost

None.

## Tests

`second_disks::known_issue_a_removal_from_an_old_disk_puts_out_no_guest_of_its_person` and `second_disks::known_issue_nor_does_it_if_the_first_to_answer_has_not_heard_of_them`.
`second_disks::a_removal_from_an_old_disk_overturns_whom_a_thief_invites_after_it` holds the other side.

## Attempts to break it

With that attempt, a tester ran the first case twice on real processes, and the guests stayed. A waiting removal still spread after a restart, a second restore, a leave, and an invitation to a group of two (one run each).
But someone whom the thief invited after the report and before the heal stayed, and read the reporter (2 of 2); before this fix that guest was overturned.
With it undone, that guest was overturned again, and read nothing (2 of 2).
