# An admin whom a new admin made is lost at a heal

**Open.** Z7. Wrong answer. Found by an outside test of the fixes for lost devices and admins.

## How it showed

Ana made Dan an admin, and Dan made Eve one. Across a split Ben made Cy one. Eve ended as no admin in 5 of 9 runs.

## Cause

`amended` adds only the makings by listed admins. Its first list lacks Eve and has seen her making, which so counts no more.

## Fix

None was tried. `amended` could repeat until it adds nobody.

## Tests

The case `seats/new_admins_choice_is_lost`, which is open, and a race.
