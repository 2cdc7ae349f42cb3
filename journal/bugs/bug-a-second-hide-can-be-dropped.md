# A second "hide" can be dropped

**Open.** C15. Wrong answer. Found by an outside test of the clients.

## How it shows

Others then still see your last position. Ask a member whether you are off their map.

## Likely cause

Word that someone has hidden is sent like a position, and is owed to nobody.

## Test

The case `map/second_hide_is_dropped`.
