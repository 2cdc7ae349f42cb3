# An image of a whole disk passed for a restart, though members had seen later runs of it

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

An image was put back, and the only witness of a removal was away. The node sealed for the removed member, unless a message of its own came back in that very group.

## Cause

An image keeps all that the file system says of the files. Nobody told the node what they had seen of it.

## Fix

Members keep the marks of each other's last three runs, and hand them back. A run that the disk does not list shows the image, and so does a message that comes back. Either puts every group in doubt. A mark is authenticated, so no member can make one up,
and what is left of a loss that has been settled asks for no second tap.

## Cost

A hello has one more byte, and 15 to 55 more in the first after a start and while its sender listens. The disk has a row for each run, and one for each member of a group.

## Tests

`images::`. The first case is `images::an_image_is_found_out_by_any_member_who_has_seen_a_later_run`, which passes.

## Attempts to break it

A second reader put one image back twice, with up to four restarts between, and crashed the node at each of its first nine syncs. It held. An image [from between two losses](bug-image-from-between-two-losses.md) leaked, and is mended.
