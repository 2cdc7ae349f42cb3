# An old loss closed a group when its last admin left

**Fixed.** I8. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

One of two admins was revoked. The other went on, and later left. Adding was refused with `admins_lost`.

## Cause

The list still named the revoked key, and no admin stood.

## What was tried

An admin who leaves first takes revoked keys off the list, at the cost of one update. To compare the order of the leave and the record was rejected on paper, since a summary forgets that.

It was undone, since that list overwrote choices made across a split, and could open the group: [I62](bug-a-leave-undid-a-choice-of-admins.md). To sign it only as the last admin was rejected on paper: it could still overwrite a claimant's list.

## Fix

Nothing is signed. A member notes on its disk that a listed admin has left in knowledge of the record, which outlasts a summary, and then refuses its user nothing.
The group stays closed if the leave had not seen the record, if the leaver is revoked too, or if the lost device has a replacement.

## Cost

A row for each such loss. A member who gets that past only after it was folded away still refuses, until admins are chosen.

## Tests

`vacancies::the_group_is_open_once_an_admin_who_has_outlasted_a_lost_one_leaves`, `vacancies::the_group_stays_closed_if_the_other_admin_left_without_knowing_of_the_loss` and the one after it, and the case `losses/last_admin_leaves_after_a_loss`.

## The cause removed

No node lists anyone by itself any more: [an office passes with the seat](../offices.md). That replaces all of the above, and its tests pass.
