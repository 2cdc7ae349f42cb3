# An admin whom a thief had removed was none once brought back

**Fixed.** I49. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

One admin's thief removed the other. After the revocation and `bring-back` the group had no admin.

## Cause

The list names the seat that the thief ended. It was made again only if the thief had also chosen admins.

## Fix

A thief's removal of a listed seat makes that list due again: `unmake` in `blame.rs`. If admins are chosen anew before the return, as for a confirmed replacement, that choice holds.

## Tests

`vacancies::admins_whom_a_thief_removed_are_admins_again_as_each_is_brought_back`, and the case `losses/admin_who_is_brought_back_is_none`.
