# An image that nothing gives away seals for someone whom it had removed

**Partly fixed.** Security. Found by the review of cd740aa.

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

## The user can say so

K24 and K25 are narrowed. `tidewater restored` has the store taken for a copy at its next opening, unpairs the phones and has the token replaced. It runs while the node is stopped, since a running one may have sealed its drafts already.
The test is `copies::an_image_that_its_user_calls_restored_waits_for_every_member_and_drops_its_phones_and_token`. A node in a browser has no such command, and a user can forget it.

## K26, by reasoning only

A member who has lost track can't tell which of its marks descend from which. Any one of them may be the only one that the disk lacks, so whichever a bounded list drops, some history needs that one.
To keep the oldest three would pass `lives::known_issue_long_runs_that_a_member_loses_track_of_push_out_no_mark`, and lose the more recent image instead. Each mark is handed back at every start that the member answers, so those answers must all have been lost too.
The owner could confirm the marks that it has, so that only the rest take room. That needs one more frame at a start, and was not built.
