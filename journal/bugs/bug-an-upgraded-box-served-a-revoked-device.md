# An upgraded box served a revoked device

**Open.** I50. Leak. Found by an outside test of the operator's tools.

## How it showed

A thief read the stick of a box that had the revocation.

## Cause

A bundle of 0.2.0 has no tabs, so no slot was blanked.

## A fix that was undone

A carrier that held a revocation handed out no such bundle, and told new ones by a mark in their salt. Any revocation then hid all of that mail, orders and removals too, so that a removed member read on: [I84](bug-an-upgraded-box-withheld-a-removal.md).

## Why a box can't do better

A bundle of 0.2.0 shows its readers only by prints, each a hash of the group's ID and a reader's key. A box has neither that ID nor any mail key, by design. So it can't find the slot, and can only hand out the bundle whole or hold it back.

| narrower ways to hold it back | |
|---|---|
| Only what came before the revocation | Those are just the bundles that the thief can open, and the others need. A removal among them is I84 again |
| Only under labels that the revoked device has used | The same, for that device's own groups, where a removal matters most |
| Only over a link to a colleague | A stick is the only way to the far camp, and the writer takes the mail for left |

That is reasoning from the format.

## Built, and not merged: members name the slots

Each visitor tells the box its groups' IDs and their members' mail keys, and the box blanks a revoked device's slot by its print. [The patch](../groups-named-to-a-box.patch) has it, with writers that can leave the tabs out.

| between the upgrade and the stick | the revoked device | the other reader |
|---|---|---|
| a member has visited | **opens nothing** | reads it |
| none has | opens it | reads it |

The second is the case that matters: a writer who has driven off. And every box would be told who is in each group, which it is built not to know.

## Tests

The case `upgrades/upgraded_box_serves_lost_device`, which is expected to fail.
