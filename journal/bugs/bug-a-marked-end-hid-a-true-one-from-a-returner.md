# A marked end hid a true one from a returner

**Fixed.** I300. Wrong answer. Found by an outside check of a record under load.

## How it showed

A removed member had cancelled an order and taken a marker off, both marked. Both were ended again while another member was out. Back, that one had them as standing, and as confirmed.

## Cause

Word of an end names only what has ended. It was dropped for whatever a marked message had tried to end, since a member who had that in time may send word of it.

## Fix

Where this node was out since, such an order is `unknown`, and such a marker unconfirmed. To believe the word would let a thief end them through one member who has not heard. A second mark that names the end would tell the two apart, but no holder of an earlier one has its row.

## What that left

The order was `unknown` and not `withdrawn`, and the returner could still acknowledge it. Now [a second mark names the end's seat](../passing-on.md). An end from before the upgrade has none.

## Tests

`present::a_returner_learns_what_a_marked_message_and_then_a_true_one_have_ended`, and the case `orders/returner_can_acknowledge_a_cancelled_order`.
