# A replacement was asked what its owner had answered

**Partly fixed.** Wrong answer. I969. Found by an outside test of the operator's tools.

## How it showed

Its open orders said WAITS FOR YOU of those that the lost device had answered, and of its owner's own.

## Cause

It looked only at its present key, where the sender's roll call counts the former ones too.

## Fix

It looks at both. That mends her own orders and an "unable", which is a message. An acknowledgement goes to the sender alone, who gives it back to a wiped node and not to a replacement. So that is still asked for again.

## Cost

None.

## Test

The case `orders/replacement_is_asked_what_it_has_answered`. `…_acknowledged` is expected to fail.
