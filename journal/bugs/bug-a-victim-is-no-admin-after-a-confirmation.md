# A thief's victim is no admin if the replacement is confirmed first

**Fixed.** I63. Wrong answer. Found by an outside test of fixes.

## How it showed

One admin's thief removed the other. The replacement was confirmed, and the victim then came back as a plain member.

## Cause

`vacancy::fill` lists the replacement alone, and that counts as a rightful choice.

## Fix

That list keeps the ended seats of the thief's victims, which give no right. The replacement's `bring-back` then renews them, by the fix of [I49](bug-an-admin-who-was-brought-back-was-none.md). A user's own choice of admins drops them.

## Cost

None.

## Tests

`vacancies::an_admin_is_one_again_although_the_replacement_is_confirmed_first`, and the case `losses/admin_brought_back_after_the_confirmation`.
