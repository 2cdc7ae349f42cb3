# Holders who left and deleted a group each relied on the others, and all erased it

**Fixed.** Loss. Found by a reviewer who was trying to break another fix.

## How it showed

A message was saved while a member was off. Its holders had each been removed and invited again. Then they left and deleted the group while they were apart, and ten minutes later no disk had the message.
One also erased its copy if they had all left, and then met for a moment on a bad link.

## Cause

A [deleted group is kept](bug-deleting-a-group-destroyed-saved-messages.md) until two members are known to hold its messages. That could be known from an earlier time out of the group,
or from the hello of someone whose own leave had yet to come.

## Fix

What was seen of someone is dropped once both have seats again. And they count as a holder only if their hello said that they had a seat. So each relies only on those who leave later.

## Cost

One more byte in a row on the disk.

## Tests

`leavers::holders_who_leave_apart_do_not_rely_on_what_they_knew_of_each_other_in_earlier_seats` and `leavers::holders_who_have_all_left_do_not_rely_on_each_other_after_a_mere_hello`
fail without the fix, the second in 5 seeds of 60. The random runs that first showed it, 28 of 100 and 10 of 300, all pass now.

## Attempts to break it

A second reader ran 200 random histories of removals, invitations, splits and power cuts, after which all four holders left and deleted the group, together or apart. The member who had been off always got its message.
