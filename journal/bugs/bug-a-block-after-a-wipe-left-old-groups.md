# After a wipe, blocking someone again left every group to which they had once invited the user

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes. The node left that group, and erased it.

## Cause

After a wipe every group is a request again, and a block declines its person's requests.

## Fix

A seat in which one of the user's own messages was written is spared, once that has come back. A leave that was waiting by then is dropped, unless the user has asked for one too (`requests::a_leave_that_the_user_has_asked_for_is_made_although_the_seat_turns_out_to_be_wanted`).

**What is left:** nothing outside the lost disk shows that a group was accepted in which the user has only read.

## Cost

One row for each such group.

## Tests

`requests::a_block_after_a_wipe_leaves_no_group_in_which_the_user_has_written` and `requests::a_seat_that_turns_out_to_be_wanted_is_not_left_later`. What is left: `requests::known_issue_nor_one_in_which_they_have_only_read` and `requests::known_issue_so_it_is_after_a_restart`.

## Attempts to break it

On real processes a tester ran the first case again, and the group stayed in 2 runs of 2. With the block repeated before the group was back, it stayed in 5 runs of 5 on quick links.
On links of 0.2 s it was shown, took a message, and was then left by the waiting leave when an absent member came back, in 2 runs of 2. That came with this fix.
With the mended code the group stayed, and its members got the message, in 3 runs of 3, on links of 0.02 to 0.2 s.
But if the user had asked to leave too while that leave waited, an unblock dropped both, as `already_done` (2 of 2). A waiting leave or deletion of a request outlasted a block and an unblock (3 of 3).
With that mended too, the user's own leave was made (2 of 2), and the wanted group still stayed (3 of 3). But with a restart between that leave and the unblock it is still dropped (2 of 2), since only memory says whose leave it is.

## How it ended

The user's own state now [outlasts a disk](../own-state.md). Its tests are now plain ones, in `requests.rs`.
