# Two lost disks, however far apart, lost an acknowledgement

**Fixed.** P6. Loss. Found by an outside test of the clients.

## How it showed

A member acknowledged an order, was wiped, and recovered. Later the sender was too, and its roll call lacked the acknowledgement for good.

## Cause

A wiped giver never got its own answers back.

## Fix

It asks the senders of its orders to hand them back. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::a_giver_gets_its_own_answer_back_and_so_it_outlasts_the_loss_of_both_disks_in_turn`
