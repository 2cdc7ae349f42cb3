# A member who is added again keeps what was withdrawn

**Open.** C4. Wrong answer. Found by an outside test of the clients.

## How it shows

Markers and orders that ended while they were out are current for them. Tell them what has changed.

## Likely cause

A marker ends only by a message that the node can read, and nothing clears the rows when a seat ends.

## Test

The case `seats/returner_keeps_withdrawn_marker`.
