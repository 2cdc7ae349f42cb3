# A backup that was put back overwrote a newer name or certificate in every group

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

Someone was made an officer, and their folder was then put back from before that. Within seconds they were none, for every member. One who had been demoted was an officer again, and a new name gave way to the old.

## Cause

A node's own name and certificate always won, and were signed anew above the group's. Only an empty disk took the group's.

## Fix

For each of the two, the disk notes the version in which it was chosen, and the last in which it had each earlier value. It takes what a profile of its own has, if that is later than both. The version of the whole profile would not do, since a new address raises it.
What the user chooses after a loss beats all of earlier lives, whatever their clocks said.

## Cost

A row for each name and certificate that a person has had. An old disk has its old ones until it meets a group that has the new.
The later of two lost lives is told by their versions, and so by their clocks. A profile is not seen if a summary has folded it away under one that the old disk signed for a new address.

## Tests

All of `profiles`, which has copies and images, two groups that know different names, and a move.

## Attempts to break it

A tester ran 12 series of names, backups, restores, wipes and splits on real processes, among them a return to an earlier name, and a new name on an old disk. Every member ended with the last one chosen. Certificates were not tried.
