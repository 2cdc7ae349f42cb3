# A deletion erased an answer whose order's sender was out

**Fixed.** I322. Loss. Found by an outside test of changes of shift.

## How it showed

The sender left, the order was acknowledged, and its giver left and deleted the group. Added again, the sender had "no answer yet" for good.

## Cause

Only a debt to someone with a seat kept a deleted group.

## Fix

So does one to someone who left or was removed without cause, until they have deleted the group too, or the order expires. To tell them at once would give someone who is out a word from after their removal.

## Cost

That hidden group stays on the disk for as long.

## Tests

`present::a_deleted_group_keeps_an_answer_for_an_orders_sender_who_is_out_until`.
