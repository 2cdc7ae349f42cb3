# A restored identity waited for no colleague, and called only six people

**Fixed.** B1, B8. Security. Found by an outside test of the operator's tools, mail and disks.

## How it showed

An officer was restored from its identity's backup, with only the device that it had revoked in reach. That read its next message. Another node, at a new address, got back six of its eight groups.

## Cause

An empty disk has no contacts, and the people in its papers were only called. The papers stopped at six cards.

## Fix

The colleagues in the papers are awaited as contacts are. Each group in the papers has a card.

## Cost

A tap for each of them who is off. Up to 32 cards in the identity file. Groups beyond 32 still need a member to add the new card, and nothing lists them.

## Tests

`forgotten_notices::a_wiped_node_waits_for_the_colleagues_in_its_papers`, `keepsakes::a_wiped_node_that_has_moved_gets_back_every_group_in_its_papers`, and the cases `restores/restored_writes_to_revoked` and `restores/restored_node_misses_groups`.

## What the fix broke

Found by an outside test that compared the tools with those of 0.2.0. A restored node waited for a kit's spare that had never been started, since the papers are filled up from the kit.
A node now notes which contacts it has heard, and its papers name the others. Those are awaited only if fewer than two colleagues would be, as with a backup from before the first start.
So a revocation is missed if only devices hold it that the node first heard after the backup, and that share no group with it. Papers of 0.2.0 don't say who was heard, and all in them are awaited.
The case is `restores/restored_waits_for_strangers`.

## Narrowed again

Each copy of a keepsake now says which of the kit's contacts its owner has heard, in 37 bytes at most, and a restored node waits for those too. The test is `forgotten_notices::a_wiped_node_waits_for_a_contact_whom_its_keepsake_shows_that_it_had_heard`.

A contact who was first heard in the last ten minutes, or while no trustee was in reach, leaves no trace on any disk in reach. That story looks just like the spare that was never started, for which a node must not wait. A copy can also come only after the first message has been sealed, and a user who has accepted and read nothing has no keepsake.
