# After a lost disk, a node that was short of room named every member as unheard

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

On real processes, in 10 runs of 10. `doctor` offered to pass them over, beside its line on the disk. To do so lost and reordered nothing for the readers, in 6 runs.

## Cause

The node waits for those who hold its own old messages, and has no room to take them.

## Fix

None has been tried. Those members are truly waited for, so only the reason that is given is wrong. Not to name them would take away the one way to go on.

## Cost

None.

## Tests

`doubts::known_issue_a_restored_node_whose_disk_is_short_names_nobody_who_has_answered`

## Attempts to break it

None yet.

## How it ended

Holders are not named while the disk is short. That takes away no way to go on, since such a node takes no message, and says so. Its tests are now the same, made plain.
