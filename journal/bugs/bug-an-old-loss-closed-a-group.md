# An old loss closed a group when its last admin left

**Fixed.** I8. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

One of two admins was revoked. The other went on, and later left. Adding was refused with `admins_lost`.

## Cause

The list still named the revoked key, and no admin stood.

## Fix

An admin who leaves first takes revoked keys off the list, at the cost of one update. To compare the order of the leave and the record was rejected on paper, since a summary forgets that.

## Tests

`vacancies::the_group_is_open_once_an_admin_who_has_outlasted_a_lost_one_leaves`, and the case `losses/last_admin_leaves_after_a_loss`.
