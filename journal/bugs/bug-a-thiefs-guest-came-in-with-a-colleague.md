# A thief's guest who was added together with a colleague was trusted

**Fixed.** I341, I342. Leak. Found by an outside test of the operator's tools.

## How it showed

A thief added colleagues and a device of its own in one command, to a new group or to one whose members were off. After the revocation the colleagues wrote to that device, unasked.

## Cause

A member who came after the loss took all that led up to its own coming for the owner's, and so the whole of its own join.

## Fix

That still holds for guests whom the organisation vouches for. Any other guest of such a join is a suspect, until a witness dates the join or the user answers.
To doubt them all would hold up every group of a kit whose founder's `--since` is generous.

## Cost

A tap for each such guest, where no witness is in reach. Those whom a revoked officer had enrolled count as outsiders. A member of no organisation, or of another, can't tell who is one, and leaves this to the lost device's colleagues.

## What is left

Such a member writes to the guest unasked. And if the thief founds a group and adds its guest before two colleagues, those remove each other, and the guest is left with the group.

## Tests

`lost_devices::an_outsider_whom_a_thief_adds_in_one_join_with_colleagues_reads_nothing_and_goes_at_a_tap` and the one after it, and the cases `losses/thief_founds_a_group_with_its_guest` and `losses/thief_adds_its_guest_beside_a_colleague`.
What is left: the cases `losses/outsider_writes_to_a_thiefs_guest` and `losses/thief_adds_its_guest_before_the_colleagues`.

## Since questions are shared

An outsider now tells colleagues by the certificates in the ledger, and so is asked too. That was left out while each had to answer. [The design](../shared-questions.md) has the rest.
The colleagues had not removed each other. The guest's own node had taken them for puppets, since they came after it. An outsider who came after the loss now only asks about colleagues. Both cases are right.
An outsider knows of no revoked officer whom the group has not recorded, so a guest whom one has enrolled passes with it. Colleagues still ask.
