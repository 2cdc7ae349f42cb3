# After a restore, a new name, time to keep or choice of admins lost to the user's older one

**Fixed.** Wrong answer. Found by a tester of the core.

## How it showed

On real processes, a restored node was told to turn expiry off, to demote an admin, and to rename the group. It said yes to each. When it had caught up, everyone had what the same user had chosen before the restore, so messages went on being erased.

## Cause

Of two choices that know nothing of each other the deeper holds, and an old disk signs shallow ones.

## Fix

A node keeps what is chosen while it listens. Until that ends, it signs again any that has lost to an earlier one of its own. Those in a backup are dropped.

Two members who choose on two sides of a split are as before: all keep the same one, and are shown it.

## Cost

One new row, and one more update for each choice that was beaten.

## Tests

`early_updates::what_is_chosen_after_a_restore_is_not_beaten_by_what_was_chosen_before`. `a_choice_after_a_restore_does_not_undo_what_is_chosen_in_knowledge_of_it` guards the other way.

## Attempts to break it

The first fix signed again after any rival that had not seen it. On real processes a tester so had an old choice, by a device that had started out of reach, beat another member's later one. That is mended: `early_updates::a_choice_after_a_restore_does_not_undo_another_members_later_one`.
Another found that it still did if the later choice had a value which that device had once chosen. That is mended too: `another_members_later_choice_stands_even_if_this_node_had_once_chosen_the_same`.
A third tried 17 sequences on real processes. The last choice held in 14. In 3 it lost, where it was another member's and had a value that the restored device had chosen since its backup.
The node now asks whether the update that holds is its own, and not the value: `or_if_that_is_what_its_lost_life_had_chosen`. [Another member's earlier choice](bug-anothers-old-choice-beat-a-new-one.md) can still win.
