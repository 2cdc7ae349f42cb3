# A thief's victim is no admin if the replacement is confirmed first

**Open.** I63. Wrong answer. Found by an outside test of fixes.

## How it showed

One admin's thief removed the other. The replacement was confirmed, and the victim then came back as a plain member.

## Cause

`vacancy::fill` lists the replacement alone, and that counts as a rightful choice.

## Why it is open

It needs a fix of [I49](bug-an-admin-who-was-brought-back-was-none.md) first. None was tried for this form.

## Tests

The case `losses/admin_brought_back_after_the_confirmation`. While I49 is open its control is that the replacement chooses the victim by hand.
