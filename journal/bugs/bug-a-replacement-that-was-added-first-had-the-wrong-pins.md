# A replacement that was added before it was confirmed had the wrong pins, and could not acknowledge

**Fixed.** Wrong answer. Found by a tester of the clients, and by a tester of the operator's tools.

## How it showed

On real processes, a second replacement was added by its card, and confirmed a few seconds later. The order that named the first device had no pin, and that device's own order had one.
An order that named the lost device, and came between the two steps, had no pin either. Its sender awaited the replacement, whose `acknowledge` was refused.

## Cause

A node was told of all its forebears only with its first ledger. And both the core and the index judged whom an order asks once, when it came.

## Fix

A node is given `replaced` for each new forebear whenever its heirs change, which the archive keeps across starts. The event names the member who confirmed it.
The core keeps a note of every order, and judges whom it asks at the tap. The index looks over the entries that it has.

## Cost

A small row on the disk for each order that asks only others.

## Tests

`replacements::a_replacement_that_was_added_before_it_was_confirmed_is_told_so_and_can_acknowledge_what_came_between`, and `a_replacement_is_asked_what_the_lost_device_was_and_not_by_that_devices_own_orders` in the index.

## Attempts to break it

On real processes a tester added a second replacement before confirming it, with a kill, a wipe, or while it was off. In 5 runs of 5 just the five orders that were meant for it were pinned, and could be acknowledged.
But the index had one list of forebears for all groups. So an order was pinned, and could not be acknowledged, where the replacement was not confirmed (2 of 2), and a stranger's group could take the pins off a colleague's orders (3 of 3).
[That is mended](bug-a-replacement-counted-in-every-group.md).
