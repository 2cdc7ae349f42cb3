# A roll call had reached a later joiner

**Fixed.** I1208. Wrong answer. Found by an outside test.

## How it showed

Someone joined after an order, deleted the group and came back. The order's roll call had her as `reached`, though it was never sent to her.

## Cause

Her receipt for the deleted group covers the sender's whole run. It was asked for about a later order, and counted for each that was being called.

## Fix

`RollCalls::report` has whoever is no reader and has not answered as `left_out`, whatever receipt is stored. So rows of earlier releases are mended too.

## Cost

None.

## Tests

`oversight::an_order_has_not_reached_a_later_joiner_who_has_deleted_the_group`, and `orders/roll_call_reaches_a_later_joiner`.
