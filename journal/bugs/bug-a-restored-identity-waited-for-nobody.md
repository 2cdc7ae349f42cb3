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
