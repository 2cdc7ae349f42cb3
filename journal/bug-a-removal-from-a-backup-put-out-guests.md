# A restored node's removal put out everyone whom that person had invited since the backup

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a node was restored and started out of reach, and its user removed someone. After the heal the two people whom that person had invited since the backup were out too, though the node had long known them.

## Cause

A removal overturns the joins by its person that it has not seen. It waited only four seconds for the ledgers in reach, [as a leave once did](bug-a-leave-from-a-backup-put-out-its-guests.md).

## Fix

After a lost disk a removal is signed once one member has answered and its ledger is here, or nobody is left to wait for. Before that it could reach nobody, and nothing is sealed.

**What is left.** That member may not have heard of the guests either. To wait for all, as a leave does, would have those in reach go on writing to a stolen device for as long as anyone is away, and that device is as a rule away itself. So the secret comes first.

## Cost

On a node that is all alone after a lost disk, a removal is pending, and its person is listed, until the user has passed over the members. Its messages already waited for that. After a heal the removal goes out one exchange later.

## Tests

`second_disks::a_removal_from_an_old_disk_puts_out_no_guest_of_its_person`, `it_is_made_once_the_user_has_passed_over_all_who_are_gone`. What is left: `second_disks::known_issue_nor_does_it_if_the_first_to_answer_has_not_heard_of_them`.

## Attempts to break it

A tester ran the first case twice on real processes, and the guests stayed. A waiting removal still spread after a restart, a second restore, a leave, and an invitation to a group of two (one run each).
But someone whom the thief invited after the report and before the heal stayed, and read the reporter (2 of 2); before this fix that guest was overturned.
