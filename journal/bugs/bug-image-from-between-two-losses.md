# An image from between two lost disks passed for a restart

**Fixed.** Security. Found by a reviewer who was trying to break another fix.

## How it showed

A node was wiped, and an image was taken. It was wiped or restored again, and applied a removal. With the image put back it sealed for the removed member, though every member had seen its later runs.

## Cause

A disk that knows of a loss took all marks under another card tag for what was left of that loss. The simulator hid it: there an image that was put back over a later loss looked like a copy.

## Fix

A run that a member saw after one under the present tag is news too, and members keep the last mark under an earlier tag to show that. The order is only their word, so it is believed once for each tag.

Two or more losses after the image push that mark out. So a disk also notes the tags that it is shown in each group while it is in doubt, when it hears everyone. A run under any other tag is news, again once for each tag.

## Cost

A member who lies about the order can cost a node one more doubt for each disk that it has really lost. So can one who was passed over, and alone had seen such a disk.

## Tests

`images::an_image_of_a_disk_that_had_been_wiped_is_found_out_by_the_runs_after_a_second_loss`. Its cases leaked before, and pass. `images::an_image_is_found_out_however_many_disks_have_been_lost_since` has four later losses, and leaks without the tags.
`images::a_disk_that_follows_many_lost_ones_needs_no_tap_after_a_plain_restart` is the other side of it.

## Attempts to break it

A second reader ran 200 random histories of the first fix, with up to three losses and restarts before the image, one loss and up to 12 restarts after it, and power cuts at the members and at the image. One leaked, [for another reason](bug-an-image-that-kept-losing-power-hid-itself.md).
Another ran 150 random honest histories: up to three lost disks, and then splits, summaries, removals, power cuts and wiped peers. None raised a false doubt. What a liar can do was judged by reading only, and is the cost above.
