# A `chmod -R` passes for a restore

**Open.** B11. Wrong answer. Found by an outside test of the operator's tools, mail and disks.

## How it showed

After a `chmod -R` that changed nothing, and a restart, a waiting message was `unsent`.

## Cause

The store tells a backup that was written in place by the times at which its files last changed, and `chmod` sets those too.

## Fix

None has been tried. To ignore those times would let such a backup pass for the present disk, which is worse.

## Cost

None.

## Tests

The case `restores/chmod_passes_for_a_restore`.
