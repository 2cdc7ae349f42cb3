# An old loss closed a group when its last admin left

**Open.** I8. Wrong answer. Found by an outside test of lost devices and admins.

## How it showed

One of two admins was revoked. The other went on, and later left. Adding was refused with `admins_lost`.

## Cause

The list still named the revoked key, and no admin stood.

## What was tried

An admin who leaves first takes revoked keys off the list, at the cost of one update. To compare the order of the leave and the record was rejected on paper, since a summary forgets that.

It was undone, since that list overwrote choices made across a split, and could open the group: [I62](bug-a-leave-undid-a-choice-of-admins.md). To sign it only as the last admin was rejected on paper: it could still overwrite a claimant's list.

## Tests

`vacancies::known_issue_the_group_is_open_once_an_admin_who_has_outlasted_a_lost_one_leaves`, and the case `losses/last_admin_leaves_after_a_loss`.
