# An urgent message did not ring if it came before the page had found its place in a new log

**Fixed.** Other. Found by reading.

## How it showed

It was pinned, and made no sound.

## Cause

When its cursor is refused, as after a lost disk, the page goes on from the end of the log. Only events rang, so what the node had fetched by then did not.

## Fix

After such a gap the page rings for whatever is pinned and has not rung on it.

## Cost

What was pinned before the page was opened, and still is, rings then too.

## Tests

"so it does if it comes while the page's place in the log is refused" in `web/tests/trouble.test.js`.

## Attempts to break it

A tester wiped a real node under an open page, and kept the page offline until the node had caught up. An urgent message and an order each rang once. Nothing rang with no message, or for a stranger's urgent request: 4 runs in all.
