# A member who is added again keeps what was withdrawn

**Fixed.** C4. Wrong answer. Found by an outside test of the clients.

## How it showed

Markers and orders that ended while they were out are current for them. Tell them what has changed.

## Cause

A marker ends only by a message that the node can read, and nothing clears the rows when a seat ends.

## Fix

[The rule](../present.md): members send marks for what ended while someone was out, and until one has said that those are all, the orders and markers of the earlier seat are unknown. A handover's markers go on the map.

## Cost

One message with no text for each return, in a group that has orders or markers. What was taken off the map before the upgrade is not told.

## Test

`present::a_returner_learns_what_has_ended_and_reads_none_of_it_until_it_is_handed_over`, and the case `seats/returner_keeps_withdrawn_marker`.
