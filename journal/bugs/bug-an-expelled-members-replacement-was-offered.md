# The replacement of someone who had been expelled was offered

**Fixed.** Z2. Leak. Found by an outside test of the fixes for lost devices and admins.

## How it showed

With the witnesses off, a later joiner was asked to confirm it. It then read the history, and new messages.

## Cause

The fix of W3 took every removal that nobody had dated for one after the loss.

## Fix

A first fix did so only if the remover had no seat, or was the member who is asked. Once the remover had left, the ledger was just like that of W3.

Now a removal says whether it is for a reported loss, in its `Terms`. One that nobody has dated counts only if it says so.

## Cost

Two more values of a removal's last byte. If a lost device was removed with `group remove`, or by an earlier release, its replacement is offered only once a witness has dated that. Without one it takes [a member's word](bug-nobody-could-date-a-lost-devices-removal.md).

## Tests

`reliefs::the_next_shift_is_not_offered_the_replacement_of_someone_whom_the_last_one_expelled`, and the cases `losses/expelled_members_replacement_is_offered` and `losses/expelled_by_one_who_has_left`.
