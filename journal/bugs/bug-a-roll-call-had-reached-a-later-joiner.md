# A roll call had reached a later joiner

**Fixed.** I1208. Wrong answer. Found by an outside test.

## How it showed

Someone joined after an order, deleted the group and came back. The order's roll call had her as `reached`, though it was never sent to her.

## Cause

Her receipt for the deleted group covers the sender's whole run. It was asked for about a later order, and counted for each that was being called.

## Fix

A receipt counts for no message whose roll call has its holder as `left_out`.
The first fix ignored what was stored of anyone who is no reader. That was wrong: a call for help does reach later joiners, by its copies.

## Cost

Each call keeps that list in memory. What an earlier release has noted so stays.

## Tests

`oversight::an_order_has_not_reached_a_later_joiner_who_has_deleted_the_group`, and `orders/roll_call_reaches_a_later_joiner`.
