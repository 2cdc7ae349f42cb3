# A retry after a wipe moved its message

**Fixed.** R11. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

A message that was retried while it was `ahead` went to the end of its sender's app.

## Cause

It was accepted with new clocks, and no `dated` followed.

## Fix

It is accepted with the body that has come back, at the cost of one read.

## Test

`ahead::a_retry_of_a_message_that_has_come_back_ahead_leaves_its_clocks_as_they_were`
