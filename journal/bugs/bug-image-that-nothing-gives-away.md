# An image that nothing gives away seals for someone whom it had removed

**No fix is possible.** Security. Found by the review of cd740aa.

## How it showed

An image of the whole disk is put back. No member who answers has seen a later start, message or update of that node, or has heard from it over an hour later, and all who have the removal are away.

## Cause

The node reads the same disk, and gets the same answers, as after a plain restart beside a dead member. There it has to send.

## What was tried

[Marks of runs](bug-image-was-not-found-out.md) narrow it to this. Having every start wait for every member would close it, and then each reboot beside a dead member would need its user. A counter in hardware is not on these devices.

## Cost

None.

## Tests

`images::known_issue_an_image_that_nothing_gives_away_seals_nothing_for_the_removed`.

## Attempts to break it

A second reader found that the answers were not always the same: [after further losses](bug-image-from-between-two-losses.md), and [after an update or a long run](bug-image-of-a-running-node-was-not-found-out.md). Those are fixed.
Within that hour a refresh or a commit could also give an image away, and is not used: the listening does not wait for leaves or epochs. In the test nothing at all has happened since the image, and there the argument holds.
