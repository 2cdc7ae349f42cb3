# A box confirmed mail before it had synced it

**Fixed.** B4. Loss. Found by a review of the design, and shown by an outside test of mail.

## How it showed

An exchange ended well, the box was killed, and its bag was empty.

## Cause

Frames that are no group's never waited for the disk, unless their sender saw to that. Notices and word of a deletion went the same way.

## Fix

Each waits for any sync that has been asked for, unless `Frame::states_a_fact` lists it as saying nothing of the disk.

## Cost

Up to two syncs for each hop of a notice. A node whose disk hangs passes none on.

## Tests

`mail::syncs::a_visit_is_not_over_before_the_box_has_synced_what_was_left`.
