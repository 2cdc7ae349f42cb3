# A restored node's leave put out everyone whom it had invited since the backup

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a node was restored and started out of reach, and its user left the group. After the heal the two people whom it had invited since the backup were out, and so was their guest. Nobody had removed them.

## Cause

A leave overturns the leaver's joins that it has not seen. It waited only four seconds for the ledgers in reach.

## Fix

After a lost disk a leave is signed when every member has answered or been passed over, as a message is sealed.

A group that is declined is hidden, so nobody can be passed over in it. At first one answer did there. Now its leave waits for all members too, for an hour of running time, and the group is not erased meanwhile unless its room is needed.
A seat that was given only to this disk's card waits for one answer as before, since no earlier life has had it.

**What is left.** After that hour one answer does, and that member may not know of a guest. No wait can mend that: a member who is away for longer looks like one who is gone, and to wait for that one would keep the seat for good, while the others write to someone who does not read.
Nor can a leave spare the joins that it has not seen, or a thief could let people in after leaving.

## Cost

Such a leave can wait for an absent member, or a tap. Someone who declines an old group stays listed for up to an hour while a member is absent, and a restart begins that hour again. Whoever goes on without all who know of a guest still puts that guest out. Any member can invite them again.

## Tests

`early_updates::a_leave_from_an_old_disk_puts_out_none_of_its_guests`, `a_leave_from_an_empty_disk_puts_out_none_of_its_guests`. `declining_a_group_on_an_empty_disk_puts_out_none_of_its_guests` was the known issue, and `a_declined_group_is_left_though_a_member_is_gone_and_at_once_if_the_seat_is_new` shows that the wait ends.
What is left: `early_updates::known_issue_declining_in_a_split_of_over_an_hour_puts_out_no_guest`.

## Attempts to break it

On real processes a tester found that after a wipe, when every group is a request, a plain leave still took one answer. That is mended. A tester then declined such a group while only a member who knew of no guest was in reach, once with a restart. The leave waited, and the guest stayed, in 2 runs of 2. In a third, a new invitation during the wait was heard. Nobody has waited out the hour.

## Without the timer

It was taken out, as [the review of the limits](../limits.md) proposes. The known issue's test then passes, and `a_declined_group_is_left_though_a_member_is_gone…` fails: the seat stays for good, unseen. So it was put back.
The rest of that proposal, a tap for a group that is hidden, needs a place in the app, and was not built.
