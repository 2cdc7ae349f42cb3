# Answers missed a sender who was out

**Fixed.** R6. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

An "unable" that was given between the removal of the order's sender and its return never reached it. Nor did an acknowledgement after an "unable".

## Cause

Those were only messages, sealed without the sender.

## Fix

Every answer is also owed to the sender until it is noted. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::answers_that_are_given_while_the_sender_is_out_reach_it_in_its_next_seat`
