# A task could die unnoticed

**Fixed.** Hang. Found by a review of the design.

## How it showed

Only by reading: after a panic the node would go on without its index, its beacons or a server.

## Cause

Nothing joined those tasks.

## Fix

A panic in one of them, or in work that was put aside, ends the process. One in a single connection still ends only that.

## Cost

None.

## Tests

`a_panic_in_work_that_was_put_aside_ends_the_process`.
