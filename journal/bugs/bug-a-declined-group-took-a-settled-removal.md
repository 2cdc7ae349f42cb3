# A guest who declined a group erased the second copy of a settled removal

**Fixed.** Security. Found by a tester of the core.

## How it showed

On real processes, a member removed someone during a split, and invited a guest, on whose word the removal was called settled. The guest declined the group. The member then lost its disk, and after the heal the removed person was a member for good. Nobody was told.

## Cause

A deleted group was kept only for messages. It was erased as soon as one member held the leave.

## Fix

It is also kept, hidden, while one of its last 64 removals is known to be held neither by two other members nor by all. A member holds one if it has signed it or something after it, or has since been seen with the same ledger. Meanwhile the node greets a few members from time to time, so that they fetch it. Like one that is kept for a message, a request is put away when it is in the way, and counts against the strangers' share of the disk.

If only one member remains (K30), it is kept until the removed person has said that they are out, has deleted the group, or is revoked. Meanwhile the node greets that person and the last member, who so gets the removal back after a restore.

**What is left** is K28. A restored node does not wait for a guest of whom nobody in reach has heard, so what it writes before that guest is heard can still be read. When the first case was run again, the removed person ended up out both times, and after the restore had read one message.

## Cost

A deleted group that has had a removal stays on the disk until two members have been in reach, and for good if they never are. With one member left it stays for good if the removed person is never heard again.

## Tests

`second_disks::a_guest_who_declines_keeps_a_removal_until_two_members_have_it`, `a_group_with_a_removal_is_still_erased_however_it_has_gone_on`, `second_disks::a_guest_who_declines_keeps_a_removal_if_only_one_member_is_left`.

## Attempts to break it

A tester ran the first case twice on real processes: the removed person ended up out both times, and after the restore had read one message.
In six runs where the others already held the removal, the group was erased within 25 s. In three where they were off it was kept, and erased within 45 s of their return, also when the remover had been wiped; in two more the deleter had been restarted, and it was erased within eleven minutes.
