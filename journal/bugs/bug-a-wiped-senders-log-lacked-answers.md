# A wiped sender's log lacked the answers to its orders

**Fixed.** R14. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

The log said "no answer yet" of someone who had acknowledged, until the user called that order's roll.

## Cause

Only a query made a reader repeat what had been noted.

## Fix

A node that has lost a disk asks each partner to say all again. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::a_sender_that_has_lost_its_disk_gets_its_answers_back_unasked`, `latest_answers::a_giver_gets_its_own_answer_back_and_so_it_outlasts_the_loss_of_both_disks_in_turn`
