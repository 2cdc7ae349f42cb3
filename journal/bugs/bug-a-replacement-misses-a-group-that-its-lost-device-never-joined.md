# A replacement misses a group that its lost device never joined

**Fixed.** I81. Wrong answer. Found by an outside test of fixes.

## How it showed

A roster put Ana in Boats, and her device was lost before `group admit` was run. With her new device entered, `provision` said that nothing was new, and Boats had no offer.

## Cause

The fix of [I43](bug-admit-took-a-replacement-for-a-newcomer.md). `Plan::of` counts what the register listed for a revoked device as had.

## Fix

The register can't know whether a listed device ever had the seat, and a member can. So the kit lists the group, with the IDs of that person's revoked devices, and `Node::admit_after_losses` passes over the new device if the group knows any of those, or another replacement of them, or if any of the node's groups has expelled one.

Just to drop the kit's rule would have brought I43 back: `Node::admit` needed a notice of the replacement, which `charter certify` does not make.
Nor is the node's own ledger enough, since a member who was off may have missed both the join and the expulsion. So it must hold the revocation, and have heard each member who may invite since that came.

The check for a replacement with a notice went by the people whom the ledger still names, which leaves out those who went before a joiner's first summary. It now goes by all seats.

## Cost

While a member is away, and in most large groups, `group admit` names the person and leaves them to `group add`. A kit lists each of a replacement's groups once, also those in which it has only to be confirmed. `joins.csv` and the route have a new field.

## Tests

The cases `tools/replacement_misses_a_gained_group` and `readers/admit_seats_the_expelled_by_a_stale_member`, and those of I43.
