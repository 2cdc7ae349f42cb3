# An admin whom a new admin made is lost at a heal

**Fixed.** Z7. Wrong answer. Found by an outside test of the fixes for lost devices and admins.

## How it showed

Ana made Dan an admin, and Dan made Eve one. Across a split Ben made Cy one. Eve ended as no admin in 5 of 9 runs.

## Cause

`amended` adds only the makings by listed admins. Its first list lacks Eve and has seen her making, which so counts no more.

## Fix

`amended` repeats until it adds nobody.

## Tests

`admins::an_admin_whom_a_new_admin_made_in_a_split_is_one_after_the_heal`, and the case `seats/new_admins_choice_is_lost`.
