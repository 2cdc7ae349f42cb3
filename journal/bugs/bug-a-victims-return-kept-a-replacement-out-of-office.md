# Bringing a victim back first kept the lost admin's replacement out of office

**Fixed.** I422, I484. Found by an outside test of fixes.

## How it showed

One admin's thief removed the other, who was off. In the field guide's order, he was brought back before her replacement was confirmed. He was then the only admin, and nobody in reach could add or remove.

## Cause

[The fix of I49](bug-an-admin-who-was-brought-back-was-none.md) fills the vacancy with the victim. `vacancy::fill` looked for heirs only during a vacancy, and the ledger lets only an admin make another.

## Fix

While all admins are victims, their nodes make an admin of a listed, lost admin's confirmed replacement.
That takes a victim who is on. So victims alone fill a vacancy only once the chooser has just heard one of them. Until then the confirmation fills it, with both.
A first attempt went by the network's verdict, and failed: nobody probes a removed member, so it stays in reach after it is off.

## Cost

A victim whom the chooser reaches only by mail is no admin until the replacement is confirmed or the chooser gives a list, as in 0.2.0.
If the victim goes off between its return and the confirmation, the replacement waits for it. So it does in a group of over 37, whose chooser can't tell who is on.

## Tests

In `vacancies`: `a_replacement_is_an_admin_although_the_thiefs_victim_is_brought_back_first`, and for the wait `an_admin_who_is_brought_back_while_off_is_one_again_once_it_is_on`. The case `losses/victim_is_brought_back_before_the_confirmation`.
What was left: the case `losses/victim_goes_off_before_the_confirmation`.

## The cause removed

No node lists anyone by itself any more: [an office passes with the seat](../offices.md). That replaces all of the above, and its tests pass.
