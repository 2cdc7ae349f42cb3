# The manual's bot skipped what came while its disk was replaced

**Open.** Wrong answer. I1012. Found by an outside test.

## How it showed

It checked `is_request`, as it must, and moved on. Two seconds later the group was no request.

## Cause

As for I1011.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. The bot reads again at the `request` event.

## Cost

None.

## Test

`consent::an_event_says_when_a_group_is_a_request_no_more`. The case `consent/bot_skips_what_came_in_a_request`.
