# A roll call said that a replacement could never read an order which it had been shown

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

On real processes, the order then counted as acknowledged by all. One that named the lost device was not pinned on the new one, and could not be acknowledged there. The lost device's own old order was pinned instead.

## Cause

Roll calls and pins went by the key that a message lists, where the inbox goes by its heirs too.

## Fix

They go by heirs. A replacement is given the event `replaced` with its first ledger, by which the app knows whose place it has taken.

## Cost

The app's index has one more table, and is built anew once.

## Tests

`replacements::a_replacement_is_asked_for_what_the_lost_device_had_yet_to_acknowledge`, and `a_replacement_is_asked_what_the_lost_device_was_and_not_by_that_devices_own_orders` in the index.

## Attempts to break it

On real processes a tester tried a replacement that was added before it was confirmed, one that was wiped, and a second one. Roll calls and acknowledgements were right each time. The app of a second replacement, or of one that was wiped after a summary, did not pin the order that named the first device, and pinned that device's own.
What that tester found has [a file of its own](bug-a-second-replacement-had-the-wrong-pins.md).
Its missing pin also made the app say ["You acknowledged"](bug-seven-more-untruths-in-the-clients.md) on a lost device's own orders, which is fixed.
