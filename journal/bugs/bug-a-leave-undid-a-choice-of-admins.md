# An admin's leave undid a choice of admins across a split

**Fixed.** I62. Leak. Found by an outside test of fixes.

## How it showed

An admin had once been revoked. In a split one admin handed over, and another only left. After the heal anyone could add. The last admin's leave also opened a group in which a lost admin's replacement was on offer.

## Cause

The fix of I8 signed a whole list before each such leave, and that won if it was deeper.

## Fix

That fix is undone, so [I8](bug-an-old-loss-closed-a-group.md) was open again, until it was fixed with no update.

## Tests

The case `losses/leave_overwrites_admins`, and `vacancies::a_replacement_that_is_on_offer_when_the_last_admin_leaves_becomes_the_admin`.
