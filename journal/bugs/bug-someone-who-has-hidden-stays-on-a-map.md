# Someone who has hidden stays on a map

**Fixed.** C16, A18. Wrong answer. Found by an outside test of the clients.

## How it shows

That happens if a node is killed, or a reader is off, just then. Go by the position's age.

## Cause

Word that someone has hidden was pushed once, and its reader did not sync it.

## Fix

A reader syncs it. Its sender repeats it until its last location is a day old, through restarts and a new sharing: every 30 s at first, and in the end every ten minutes, in a small group. That costs some 160 pushes. To owe it to each member would have taken receipts, and a message would have put it in the history.

## Tests

The test of [a second hide](bug-a-second-hide-can-be-dropped.md), the two after it, and the case `map/hide_is_undone_by_a_kill`.
