# A replacement could not open a handover of 0.2.0

**Fixed.** I52. Loss. Found by an outside test of upgrades.

## How it showed

After the upgrade its only recipient lost their device. The sharer was a member and on, and the replacement was refused the quotes.

## Cause

That release sealed no key for the sharer, so nobody else had one.

## Fix

A recipient's node sends the sharer that key, seconds after both run this release. If its device was lost before that, no other has the key, and the hours must be [shared again](bug-a-replacement-cannot-open-a-handover.md).

## Cost

One message with no text for each such handover.

## Tests

The case `upgrades/old_handover_is_lost_to_a_replacement`.
