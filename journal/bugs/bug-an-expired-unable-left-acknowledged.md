# An expired "unable" left "acknowledged" standing

**Fixed.** R7. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

The message expired while the order's sender was off. Its roll call, and the giver's own app, said "acknowledged".

## Cause

Both went by messages and events.

## Fix

Both read the row, which lasts as long as the order. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::an_unable_reaches_a_sender_who_was_off_for_longer_than_the_group_keeps_messages`
