# An order that was acknowledged while it was marked was pinned for good

**Fixed.** Wrong answer. Found by a tester of the fixes.

## How it showed

An order came marked `after_removal`, and was acknowledged through the API. Once it was cleared the app pinned it, and nothing took the pin away.

## Cause

Clearing pinned it without regard to an earlier acknowledgement, and only the first makes an event.

## Fix

The index notes the acknowledgement, and gives such an order no pin.

## Cost

A byte for each entry of the index.

## Tests

`an_order_that_was_acknowledged_while_it_was_marked_is_not_pinned_once_it_is_cleared`.

## Attempts to break it

A tester ran the first case again on real processes, acknowledged twice more, and had the index built again. There was no pin.
