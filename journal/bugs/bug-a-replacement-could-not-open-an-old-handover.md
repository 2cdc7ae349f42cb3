# A replacement could not open a handover of 0.2.0

**Fixed.** I52. Loss. Found by an outside test of upgrades.

## How it showed

After the upgrade its only recipient lost their device. The sharer was a member and on, and the replacement was refused the quotes.

## Cause

That release sealed no key for the sharer, so nobody else had one.

## Fix

A recipient's node sends the sharer that key, as soon as it has caught up after its own upgrade. If its device was lost before that, no other has the key, and the hours must be [shared again](bug-a-replacement-cannot-open-a-handover.md).

At first it waited for its turn among all members, though no other had the key: 5 to 9 s among four, by its rank, and up to half a minute among 500. The case loses the device after 8 s, and so failed on 2 of 10 runs.
That was a true loss, and no race in the case. The key now waits for no turn.

## Cost

One message with no text for each such handover, and for each of its recipients who upgrade at the same moment.

## Tests

The case `upgrades/old_handover_is_lost_to_a_replacement`, and `replacements::the_only_holder_of_a_handovers_key_gives_it_to_the_sharer_without_waiting_for_a_turn`.
