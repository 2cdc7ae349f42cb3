# No tap cleared an order

**Fixed.** C17. Wrong answer. Found by an outside test of the clients.

## How it showed

After a restore, an order that had been acknowledged by mail stayed pinned.

## Cause

The answer came back with no event, and the index unpinned only on events.

## Fix

It has an event now, and the index asks the node for the row whenever it reads an entry. It is part of [one row for each answer](../one-row-for-an-answer.md), which has the costs and what failed.

## Test

`latest_answers::a_restored_giver_is_told_of_its_own_acknowledgement_that_went_as_a_message`
