# A restored node's leave put out everyone whom it had invited since the backup

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a node was restored and started out of reach, and its user left the group. After the heal the two people whom it had invited since the backup were out, and so was their guest. Nobody had removed them.

## Cause

A leave overturns the leaver's joins that it has not seen. It waited only four seconds for the ledgers in reach.

## Fix

After a lost disk a leave is signed when every member has answered or been passed over, as a message is sealed. In a seat that the user has not accepted one answer does, since nobody can be passed over in a group that is declined.

## Cost

Such a leave can wait for an absent member, or a tap. Whoever goes on without all who know of a guest, or declines a group in reach only of members who don't, still puts that guest out. Any member can invite them again.

## Tests

`early_updates::a_leave_from_an_old_disk_puts_out_none_of_its_guests`

## Attempts to break it

None yet.
