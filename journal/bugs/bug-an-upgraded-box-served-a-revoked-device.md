# An upgraded box served a revoked device

**Open.** I50. Leak. Found by an outside test of the operator's tools.

## How it showed

A thief read the stick of a box that had the revocation.

## Cause

A bundle of 0.2.0 has no tabs, so no slot was blanked.

## A fix that was undone

A carrier that held a revocation handed out no such bundle, and told new ones by a mark in their salt. Any revocation then hid all of that mail, orders and removals too, so that a removed member read on: [I84](bug-an-upgraded-box-withheld-a-removal.md).

Not tried: to withhold only the bundles that came before the revocation, or to serve them only over a link to a colleague.

## Tests

The case `upgrades/upgraded_box_serves_lost_device`, which is expected to fail.
