# Leaving and deleting a group destroyed saved messages

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

A message was saved while a member was off. Its three holders left and deleted the group, and the member never got it. No disk had failed.
And two nodes that had already declined a group gave receipts and then erased it, so that a message was *saved* on one disk.

## Cause

A group was erased once another member held the leave, or after ten minutes in any case. A hidden group still gave receipts.

## Fix

A hidden group gives no receipts. It is erased only when each shelf is known to be with two members, or with all its readers, removed ones too. The app says so before it deletes.

A stranger can make a declined request needed for ever, with a member who never comes. At first such a one was erased when room was short, which could be a message's last copy. Now memory and disk are bounded apart:

- One that is in the way is *put away*. It stays on the disk and leaves memory, and is loaded for ten minutes when a peer speaks of it, or in its turn if it leaves half the room free. Its events that bring no message are erased.
- All requests, with those put away, may write an eighth of the free disk, and 512 MB at most. Then they take no messages, so a later one is never counted as a holder, and can always be erased.

## Cost

A deleted group can stay on the disk, hidden, for as long as one of its readers is away. If that reader is dead and fewer than two other members hold its messages, that is for good, or until they expire. Nothing but wiping the data folder overrides it. A new invitation meanwhile brings the group back with its old messages.

Strangers can use up that share for good. A request's messages then come only once it is accepted, which is also when the app first shows them. A group that is put away counts no time towards expiry,
and hands nothing on while 199 requests wait for an answer, unless a colleague speaks of it. The disk has a new table, and the API a new `shortage`.

## Tests

`leavers::holders_who_leave_and_delete_do_not_destroy_what_a_member_is_still_owed` and `leavers::a_node_that_has_declined_a_group_is_not_counted_as_a_holder` showed it, and pass now.
`leavers::a_deleted_group_is_kept_for_a_removed_reader_too_and_erased_once_all_have_their_messages` and `leavers::declined_requests_that_are_kept_for_someone_give_way_to_a_new_one` failed with the first form of the fix.
`leavers::a_declined_request_that_is_needed_is_kept_though_the_disk_is_short` was expected to fail, and passes now. `leavers::a_request_that_is_put_away_outlasts_a_restart_and_hands_its_messages_on`,
`leavers::a_new_invitation_brings_back_a_request_that_was_put_away` and `leavers::declined_requests_keep_no_more_than_a_share_of_the_disk_and_the_next_waits_for_a_tap` have the rest.

## Attempts to break it

A second reader had all holders leave and delete at once, together and apart, in 400 seeds. That broke it: [they relied on each other](bug-leavers-relied-on-each-other.md), which is fixed.
Another cut the power just after each loading and putting away, and restored a backup in between. The copy still reached its reader (`leavers::a_request_that_is_put_away_outlasts_power_cuts_and_a_restore`).
But heavy requests that had been declined came back into memory in their turns, and so filled the room again for good, with their maker long gone. One is now loaded unasked only if half the room stays free (`strangers::requests_that_are_put_away_do_not_take_their_room_back_unasked`).
By reading only: while strangers fill that room, a colleague's new invitation to a group that is put away can have to wait until some requests are declined.
A tester had the last copy put away behind 200 requests on real processes, with a kill, a restore or neither. Each time it reached its reader ten minutes after 20 requests were declined, whose maker was gone.
Holders who are started again keep the group for the ten minutes that any leave is given, though its reader has everything: `leavers::a_deleted_group_is_erased_ten_minutes_after_its_holders_were_started_again`.
