# One kit made by root stopped the charter's owner from making more

**Fixed.** I441. Hang. Found by an outside test of fixes.

The folder `before-last-kit` was left to root, so the owner could not write in it. This came with that folder.

Root now gives it to the owner of the charter's folder.

Tests: `register::a_kit_that_root_makes_leaves_all_in_the_charter_to_its_owner`, which shows the bug only when root runs it.
