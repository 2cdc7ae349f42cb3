# A node that had lost its disk passed for a newcomer on the other side of a split

**Fixed.** Security. Found by a reviewer who was trying to break another fix.

## How it showed

One side of a split invited a node, which applied a removal and lost its disk. The other side, which had never heard of it, invited it too. It sealed for the removed member while the witness was away.

## Cause

It looked for an earlier life only in the ledger that it fetched.

## Fix

A disk that knows of a lost life, from its files or from any other group, fetches every group in doubt.

So does an empty disk whose identity was there before it, or whose store was set aside. A new device makes its identity and its store in that order, and [names the identity last](bug-a-failed-first-start-made-a-device-wiped.md), or gets both in a kit.
A kit that is put on a device a second time is [an image](bug-image-that-nothing-gives-away.md).

## Cost

A device that has once been restored or wiped waits for every member, or for a tap, in each group that it joins from then on.

## Tests

`witnesses::a_node_that_knows_of_a_lost_life_is_no_newcomer_where_it_seems_to_be_one`, whose two cases leaked before and do not now. So did `witnesses::a_wiped_node_whose_earlier_life_nobody_in_reach_has_heard_of_waits`.
On real processes: `lost_disks::a_node_whose_identity_is_older_than_its_store_waits_for_everyone_and_a_new_one_does_not`.

## Attempts to break it

A wiped node that meets no trace of itself was held to have no fix, since it sees just what a new device does. A second reader broke that argument: it has an identity that it did not make. Another broke that fix with a first start that fails, which is mended. No command but `identity restore` and the kits makes an identity beforehand, and nor does the package.
