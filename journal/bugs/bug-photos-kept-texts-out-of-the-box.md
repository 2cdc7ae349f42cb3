# Photos kept other groups' texts out of the box

**Fixed.** U1. Loss. Found by an outside test of clients and connectors.

## How it showed

A phone with 40 photos in one group left them anew each time that it was opened. In six wakes of 10 s an urgent text of another group never entered the box.

## Cause

Each group's files went before the next group's texts. What had been left was noted only at the end of a consignment, and only in memory.

## Fix

A visit leaves every group's updates, messages and inventory before any file, and begins anew after a bundle of files if a group has changed. Sticks have the same order.
Progress is noted after each bundle: readers are taken to ask for the files that have yet to go. Which files lie there is on the disk, until a reader's next inventory, or until the box has lost the writer's.

## Cost

An inventory goes before the files, and again after them. A visit still fetches files before it writes; that resumes where it stopped.
To fetch them last was not tried: the inventory before would ask for them, and have them all left again.

## Tests

Four in `mail::photos`, and the cases `mail/old_photos_starve_other_groups_mail` and `mail/sleeps_restart_the_hand_in`.

## Texts after a restart

Which texts had been left was still only in memory. The last consignment's inventory and readers are now a row, in `group/mail/left_texts.rs`. It counts only while the box has that very inventory, so an old disk or an emptied box has all written again.
That costs one inventory on the disk for each group and box. The test is `photos::texts_that_lie_in_the_box_are_not_left_again_after_a_restart`.
