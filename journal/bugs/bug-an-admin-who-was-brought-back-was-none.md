# An admin whom a thief had removed was none once brought back

**Fixed.** I49. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

One admin's thief removed the other. After the revocation and `bring-back` the group had no admin.

## Cause

The list names the seat that the thief ended. It was made again only if the thief had also chosen admins.

## What was tried

A thief's removal of a listed seat makes that list due again: `unmake` in `blame.rs`. If admins are chosen anew before the return, as for a confirmed replacement, that choice holds.

It was undone but for rulings, since it also promoted an expelled admin who was later added as a member: [I66](bug-an-expelled-admin-was-one-again.md).

## Fix

The office comes back only where it is certain that a user has chosen `bring-back`, and only for the seat that the present list names.

- An admin's node knows that of its own user, and lists the new seat at once: `vacancy::restore`.
- With no admin left, nodes refuse a plain invitation. So a victim's join that follows the record, and is by nobody on the list, is such a return, and the longest-standing member's node lists it: `vacancy::fill`.

## Cost

One update. With a generous `--since`, whoever brings back someone whom the owner had expelled gives them their office too.

**What was left.** A victim who takes back its own seat on a warrant, while another admin stands, comes back as a plain member. That admin's node sees a `Reinstate`, and could list it, but would then sign a list unasked, which is what caused I62.

## Tests

`vacancies::admins_whom_a_thief_removed_are_admins_again_as_each_is_brought_back`, `vacancies::an_admin_is_one_again_whichever_member_brings_it_back` and those after it, and the case `losses/admin_who_is_brought_back_is_none`.
What was left: `vacancies::an_admin_who_takes_back_its_own_seat_beside_another_is_one_again`.

## The cause removed

No node lists anyone by itself any more: [an office passes with the seat](../offices.md). That replaces all of the above, and its tests pass.
