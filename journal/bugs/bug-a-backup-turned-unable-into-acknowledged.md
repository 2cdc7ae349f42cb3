# A backup turned "unable" into "acknowledged"

**Fixed.** R4. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

A member acknowledged while cut off, was backed up, said "unable", and was restored. After 45 s alone, its node undid the "unable".

## Cause

The backup's unsent acknowledgement became a message with that day's date.

## Fix

A message that only stands for a tap is undated, and so undoes nothing. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::an_acknowledgement_in_a_backup_does_not_undo_a_later_unable`
