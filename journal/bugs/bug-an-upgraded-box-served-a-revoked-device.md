# An upgraded box served a revoked device

**Fixed.** I50. Leak. Found by an outside test of the operator's tools.

## How it showed

A thief read the stick of a box that had the revocation.

## Cause

A bundle of 0.2.0 has no tabs, so no slot was blanked.

## Fix

A carrier that holds a revocation hands out no such bundle. Writers outside an organisation give no tabs either, and their mail must still cross, so each new bundle's salt has a mark.

## Cost

Such mail waits until its writer, or any member who has it, has upgraded and left it again. The salt has four random bytes fewer.

## Tests

The case `upgrades/upgraded_box_serves_lost_device`.
