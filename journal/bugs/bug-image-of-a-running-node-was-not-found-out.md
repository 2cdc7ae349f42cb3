# An image of a running node passed for a restart, though members had seen what it did later

**Fixed.** Security. Found by a developer.

## How it showed

An image was taken of a node that ran on, for an hour or to sign an update, and wrote no message. It then applied a removal. With the image put back it sealed for the removed member, while the witness was away.

## Cause

Only a later start or message gave an image away. A node can run for months with neither.

## Fix

A run gets a new mark every hour, which members are told with the next hello. And a disk notes the last update that it has signed in each group: one of its own that follows that is of a time that it has forgotten.

## Cost

One row and one sync an hour, a longer hello to each peer as often, and one row for each update.

## Tests

`images::an_image_is_found_out_by_an_update_that_was_signed_after_it`, `images::an_image_of_a_running_node_is_found_out_if_that_ran_on_for_over_an_hour`. Both leak with the fix taken out.
`images::a_power_cut_after_a_long_run_is_not_taken_for_an_image` is the other side of it.

## Attempts to break it

A second reader ran 150 random honest histories in which the node signed updates across splits, summaries, removals and power cuts, and none raised a false doubt.
A member who offered the node its own summary as another group's was refused, since a summary carries the founding. The hourly mark held, by reading only.
