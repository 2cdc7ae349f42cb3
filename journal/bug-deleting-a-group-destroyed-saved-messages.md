# Leaving and deleting a group destroyed saved messages

**Partly fixed.** Loss.

## How it showed

A message was saved while a member was off. Its three holders left and deleted the group, and the member never got it. No disk had failed.
And two nodes that had already declined a group gave receipts and then erased it, so that a message was *saved* on one disk.

## Cause

A group was erased once another member held the leave, or after ten minutes in any case. A hidden group still gave receipts.

## Fix

A hidden group gives no receipts. It is erased only when each shelf is known to be with two members, or with all its readers, removed ones too. The app says so before it deletes.

A stranger could keep a declined request on the disk for ever, with a member who never comes. So a group that was never accepted is erased all the same once it is in the way:
when there are 200 requests, or their memory or their part of the disk is used up. That much is still open, since it is one of a message's three disks. To keep them all would let strangers fill any disk, and
to give no receipts for a request would leave a new group with nothing saved.

## Cost

A deleted group can stay on the disk, hidden, for as long as one of its readers is away. If that reader is dead and fewer than two other members hold its messages, that is for good, or until they expire. Nothing but wiping the data folder overrides it. A new invitation meanwhile brings the group back with its old messages.

## Tests

`leavers::holders_who_leave_and_delete_do_not_destroy_what_a_member_is_still_owed` and `leavers::a_node_that_has_declined_a_group_is_not_counted_as_a_holder` showed it, and pass now.
`leavers::a_deleted_group_is_kept_for_a_removed_reader_too_and_erased_once_all_have_their_messages` and `leavers::declined_requests_that_are_kept_for_someone_give_way_to_a_new_one` failed with the first form of the fix.
`leavers::known_issue_a_declined_request_is_erased_when_the_disk_is_short_although_it_is_needed` shows what is left.

## Attempts to break it

A second reader had all holders leave and delete at once, together and apart, in 400 seeds. That broke it: [they relied on each other](bug-leavers-relied-on-each-other.md), which is fixed.
