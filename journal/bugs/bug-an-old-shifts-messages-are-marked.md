# After a change of shift the old one's messages were marked

**Fixed.** I6. Wrong answer. Found by an outside test of orders, briefs and the map.

## How it showed

Two members left, and two had joined. A third was off, or wiped. All that it then got of the leavers' was marked for good, so a cancelled order stood and its map was wrong.

## Cause

A leave vouches for its own messages only beside a member's word, and no member was left who had read them.

## Fix

`Appeals::clear_unwitnessed` lets the leave count alone if no other reader is a member. If some are, it does once all have been asked, another reader has gone too, and the message came within ten minutes of word of the leave.

## Cost

They are marked for some seconds first. A tampered leaver can write unmarked to the last reader of an old epoch, and for ten minutes to up to nine readers of an epoch from which another has gone. A removal for cause ends that. If over nine readers are members and all missed it, it stays marked.

## Tests

`marks::after_a_change_of_shift_those_who_were_off_mark_nothing_of_the_old_one`, and the case `seats/old_shifts_history_is_marked`.
What is left: `marks::known_issue_after_a_change_of_shift_twenty_who_were_off_mark_nothing_of_the_old_one`.

## Since then

What was left is fixed by [cuts](../cuts.md). A reader who has been shown the last message that a leave names extends the cut for all. `marks::after_a_change_of_shift_twenty_who_were_off_mark_nothing_of_the_old_one`.
