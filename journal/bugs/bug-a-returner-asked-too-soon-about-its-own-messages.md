# What was marked for all others counted for a sender who was out and back in one split

**Fixed.** I306. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

A member who was cut off cancelled an order and set a marker, and was removed and added again before the heal. For it the order was withdrawn and the marker on the map, until a restart. Everyone else had both messages marked.

## Cause

It asked the members about those messages as soon as it had its new seat, before any of them held one. Each then counted as heard for that run.

## Fix

A member's receipt for a message of an earlier seat has that member asked again, as its tip would.

## Cost

A request to each of the two holders.

## Tests

`present::what_counts_for_no_member_does_not_count_for_a_sender_who_is_out_and_back_in_one_split`.
