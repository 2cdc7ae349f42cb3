# A thief's change of admins was not undone, but left the group with none

**Open.** Security. Found by a tester of the operator's tools.

## How it showed

On real processes, an admin's thief let anyone add and remove, or dropped another admin. After the revocation the group had no admins, and a member who had never been one removed the founder.

## Cause

The diary does not say who the admins were before. A thief's admins are deposed, which leaves none, and a thief's choice of none stands.

## Fix

None has been tried. It needs the earlier admins in the diary, which is a stored type, and the longest-standing member, who alone may then choose, to sign unasked.

## Cost

None.

## Tests

`lost_devices::known_issue_the_admins_whom_a_thief_has_unmade_are_put_back`

## Attempts to break it

None yet.

## Since losses are dated in the ledger

The ledger has the earlier choice, and the senior member puts it back. `lost_devices::the_admins_whom_a_thief_has_unmade_are_put_back` is a plain test. [The design](../dated-losses.md).
