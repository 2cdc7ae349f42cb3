# An answer that was given while its order's sender was out never crossed by mail

**Fixed.** Q6. Wrong answer. Found by an outside test of the core, on real processes.

## How it showed

After five sticks the roll call still had "acknowledged" for someone who had said "unable".

## Cause

Its message was not sealed for the sender, and only a link said it again.

## Fix

When the sender has a seat again, each answer that it has yet to note may become a message once more.

## Cost

The group may read an "unable" twice.

## Tests

`mail::orders::answers_that_were_given_while_the_sender_was_out_cross_by_stick_once_it_is_back`, and the case `orders/answer_never_crosses_by_mail`.
