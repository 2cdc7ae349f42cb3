# An old "unable" beat a later acknowledgement

**Fixed.** K60. Wrong answer. Found by reading, when an earlier fix was made.

## How it showed

A restored node passed over all who held its "unable", and acknowledged. The "unable" stood.

## Cause

A receipt had no date.

## Fix

Each answer is dated, and one that was given since the loss is given again if the clocks say otherwise. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::an_answer_after_a_restore_beats_one_whose_holders_were_passed_over_whatever_the_clock`
