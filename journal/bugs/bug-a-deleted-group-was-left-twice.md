# A deleted group was left a second time, which put out the leaver's guests

**Partly fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, in 8 runs of 8, with no lost disk. While one member was off, another invited two people, left or was removed, and deleted the group. The absent member came back, and for some seconds reached only that one.
After the heal both guests were out. Nobody had removed them.

## Cause

The absent member's hello said that the leaver had a seat, so it fetched the group again, and gave that seat up unseen. That ledger lacked its joins, and a leave overturns the leaver's joins that it has not seen.

## Fix

When a deleted group is erased, the node keeps its seat's generation, and whether another member was known to hold that seat's end. If so, it keeps who its guests were, and does not leave that seat again on a ledger that lacks one. The group stays hidden until the news comes.
If not, the leave has to be made again, and [waits for all members](bug-a-leave-from-a-backup-put-out-its-guests.md), or for an hour. That takes three new rows.

**What is left.** If the first leave reached nobody before the group was erased, the second still puts out a guest of whom none of those that answer has heard. The node has forgotten that guest, so it looks like a group that never had one.
Two ways were not tried. To keep the group until its leave is held would keep deleted messages for good where the others are gone. To wait until the ledger has this node's last join would keep the seat for good if that join reached nobody either.

## Cost

Those guests' IDs stay on the disk. If the seat's end falls after the group was erased, and the group has never heard of one of them, that person stays listed, and reads nothing, until a member removes them again. A leave that is made again can wait an hour for an absent member.
A group that was erased before this fix has no such rows, and is left as before.

## Tests

`requests::a_deleted_group_that_is_brought_back_is_not_left_a_second_time` and `a_leave_that_was_erased_unheard_is_signed_again_when_all_have_answered` failed before, and `a_leave_is_signed_again_if_its_only_holder_loses_it_and_no_guest_would_fall` with the first form of the fix. `a_second_leave_spares_a_guest_who_had_been_out_and_the_guest_of_one_who_has_gone` failed with the second, which kept only the guests who stood, and not their seats.
What is left: `requests::known_issue_and_puts_out_no_guest_of_whom_only_guests_know`.

## Attempts to break it

A tester ran the four cases with a deleted group again on real processes, and the guests stayed in each. They did in three more, among them a restart and a new invitation while the group was back and hidden.
But where an earlier seat of that generation or a higher one had fallen, a declined group was never left, in 4 runs of 4. That came with this fix.

A tester ran the first four cases again on real processes, and the guests stayed in each; three groups that all their members deleted were erased, and no second erasure followed in twelve minutes.
But a leave was lost for good when its only holder lost its disk (3 runs of 3), or left and deleted the group too while the last member was off (2 of 2). The leaver then stayed listed and could not be invited, which did not happen before this fix.

With the mended code a tester saw the leaver out, and invited again, after its only holder had lost its disk (3 of 3) or deleted the group too (2 of 2). After a fallen seat a declined group was left (2 of 2), and a second invitation was shown (2 of 2). A new guest who was still a member stayed (4 of 4).
While such a group was back and hidden, with two members out of reach, the node sent 4 to 8 datagrams a second where it had sent 2. That ended with the split.
But the second leave still put out a guest who had been a member once before (2 of 2), and the guest of a guest who had left (2 of 2). The first form of the fix kept both.
With that mended too, both kinds of guest stayed (4 of 4). A leave whose only holder had lost its disk was still made again (3 of 3), and the cases with a fallen seat still held (4 of 4).
