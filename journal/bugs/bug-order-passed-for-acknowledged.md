# An order that nobody had tapped could pass for acknowledged

**Fixed.** Wrong answer. Found by a developer.

## How it showed

By reading, and then in a test of the index. An order came ahead, marked as after a removal, and was then shown without the mark. It had no pin, so the page said "You acknowledged".

## Cause

An entry kept the pin of its first event.

## Fix

The pin is worked out again when the mark changes, in either direction.

## Cost

None.

## Tests

`tests::an_order_that_came_ahead_as_a_thiefs_is_pinned_once_it_is_shown_as_a_members` fails without it.

## Attempts to break it

A tester acknowledged a marked order through the API, and then had it cleared. It was pinned as still to be acknowledged, and no tap took that away.
