# The log gave acknowledgers out of order

**Fixed.** K68. Wrong answer. Found by a browser test that failed now and then.

## How it showed

Two acknowledgements of one second were printed in the order of their IDs.

## Cause

They were sorted by whole seconds of the wall clock.

## Fix

The row has the log's cursor at its arrival, for a few bytes more.

## Test

`latest_answers::acknowledgers_are_given_in_the_order_of_their_arrival_though_the_clock_goes_back`
