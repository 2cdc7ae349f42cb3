# `doctor` waits for a lost kit's group

**Fixed.** I492. Wrong answer. Found by an outside test of the operator's tools.

## How it shows

A kit that was to found Boats was lost, after a later kit had been handed out with Cy in Boats. Once the guide's steps have put all into one Boats, Cy's `doctor` still says that it waits for `group admit`.

## Likely cause

From reading: Cy's folder has the ID of the Boats that was never founded. A desk from such a kit may miss Boats for the same reason, which was not tried.

## Attempts

None. To go by the name would bring back [O1](bug-admit-went-by-a-groups-name.md) for that desk.

## Test

The case `tools/doctor_waits_for_a_lost_kits_group`.

## The fix

Only `provision` gives a roster's group its ID, and nothing goes by a name: [the design](../groups-by-id.md). `doctor` names the ID that it waits for, and any group of that name which the node is in. The case now passes.
