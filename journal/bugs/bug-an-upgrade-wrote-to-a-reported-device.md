# After an upgrade a device that was reported lost was written to

**Fixed.** Z5. Leak. Found by an outside test of the fixes for lost devices and admins.

## How it showed

Under 0.2.0 its reporter was added to a group where it had an old seat. Nobody was asked after the upgrade.

## Cause

The fix of W5 marked every seat as known.

## Fix

Only one is that follows the user's own removal.

## Cost

Any other seat of a reported device holds messages until a tap, or `found`.

## Tests

The case `losses/upgrade_writes_to_reported_device`.
