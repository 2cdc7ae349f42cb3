# Someone who has hidden stays on a map

**Open.** C16, A18. Wrong answer. Found by an outside test of the clients.

## How it shows

That happens if a node is killed, or a reader is off, just then. Go by the position's age.

## Likely cause

Word that someone has hidden is neither synced nor owed to anyone.

## Test

The case `map/hide_is_undone_by_a_kill`.
