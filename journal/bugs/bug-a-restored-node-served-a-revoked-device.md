# A restored member or box served a revoked device

**Partly fixed.** I343. Security. Found by an outside test of the operator's tools.

## How it showed

A device was stolen and off, and a member's folder was copied. The device was revoked, and the copy was put back. With only that member in reach, the device was given the text and the file that had been sent after the theft, though the member said that it was in doubt. A box's copy handed them over as mail.

## Cause

[The wait for forgotten notices](bug-a-restored-node-forgot-a-revocation.md) held back only sealing. Serving went by the old disk's revocations. And a box in no group never began that wait.

## Fix

`Recall::doubts` is the one rule. While the node waits for someone else than the asker, and no other colleague has shown the same notices or been passed over, an enrolled asker gets no message and no piece of a file. A carrier can't tell who is enrolled, so it gave no such visitor a bundle. That [stopped all mail](bug-a-restored-box-stopped-all-mail.md), and it now withholds only the old.
Those colleagues are kept on the disk, or a box whose contact is dead would be shut again after each start.

A member says `Busy`. A box says nothing, since a waking visitor that is told `Busy` waits for good, and sends nothing meanwhile.
Keys and the ledger are still given. A key opens nothing without a message, and whoever else would give the message gives its key too.

Anyone may read a stick, so it lacks the old messages while the box doubts anyone: until it has heard two colleagues, or all.

One colleague who had not heard either used to end the doubt. Only its signer is sure to hold a revocation, so the node now also waits for each officer among those whom it is to hear.

## What is left

An officer whom the node does not know, or who has lost a disk too. The node then hears the same from everyone whether or not there is a revocation.
To wait for every colleague was built, by counting each as an officer. It ends the leak in `revocations::known_issue_a_restored_box_hands_nothing_to_a_device_that_an_unknown_officer_has_revoked`, where a colleague who is off holds the revocation.
But four tests then fail, three of a box and one of a member: with one colleague off, an honest reader still had nothing after 30 to 900 s, though the officer had been heard. The two stories look alike to the node. A box has no user to pass anyone over, so one dead phone would keep all of its old mail until that expires.
A node that knows no other colleague does not wait.

## Cost

After a restore, a member who has only one colleague in reach gives that one nothing until a second is heard, or its user passes someone over. A restored box's first visitor, if mail waits for it, does not get that until another colleague has been there.
While an officer whom it knows is off, a restored member serves no colleague until its user passes that one over, and a restored box's old mail has to be written again.
Up to two colleagues more are waited for after a second loss that comes before the first is settled.

## Tests

In `forgotten_notices`: `a_restored_node_gives_a_revoked_device_no_message_also_after_a_restart` and `a_restored_node_gives_a_revoked_device_no_file`, which failed before, and `a_restored_node_serves_a_colleague_once_the_officer_is_heard_or_passed_over`.
In `revocations`: `a_restored_box_hands_its_first_visitor_nothing`, which failed before, and `a_restored_box_that_has_heard_an_officer_serves_a_lone_visitor_also_after_a_restart`. `a_restored_boxs_stick_has_its_old_messages_only_once_it_has_heard_its_colleagues`. The cases `readers/restored_node_serves_lost_device` and `readers/restored_box_stick_serves_lost_device`.

For the officers: `revocations::a_restored_box_that_has_heard_only_the_unaware_hands_a_revoked_device_nothing`, which was the known issue.
