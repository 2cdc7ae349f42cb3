# `read` showed a returner a cancelled order as standing

**Fixed.** I23. Wrong answer. Found by an outside test of the clients.

## How it showed

An order was cancelled while a member was out. Once they were back their log said so, and `read` did not.

## Cause

`read` skips word of what is outdated, and never asked for a fate.

## Fix

`/v1/events/search` gives the `fates` of its messages. `read` prints those that no other line tells of. With `--follow`, word of an end has the order or marker printed again with it.

## Cost

One look for each message found. A follower asks about each of up to 1,000 printed orders and markers at each such word. Nothing is said of a message from before `--after` or `--last`.

## Tests

The case `orders/read_hides_cancellation`.
