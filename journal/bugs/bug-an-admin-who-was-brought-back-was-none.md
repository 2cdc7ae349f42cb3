# An admin whom a thief had removed was none once brought back

**Open.** I49. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

One admin's thief removed the other. After the revocation and `bring-back` the group had no admin.

## Cause

The list names the seat that the thief ended. It was made again only if the thief had also chosen admins.

## What was tried

A thief's removal of a listed seat makes that list due again: `unmake` in `blame.rs`. If admins are chosen anew before the return, as for a confirmed replacement, that choice holds.

It was undone but for rulings, since it also promoted an expelled admin who was later added as a member: [I66](bug-an-expelled-admin-was-one-again.md).

## Tests

`vacancies::known_issue_admins_whom_a_thief_removed_are_admins_again_as_each_is_brought_back`, and the case `losses/admin_who_is_brought_back_is_none`.
