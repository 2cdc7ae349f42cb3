# An acknowledgement was lost when its giver left and deleted the group

**Fixed.** Loss. Found by a tester of the core.

## How it showed

The sender of an order was off. A member acknowledged it, left, and deleted the group. The sender awaited them for good.

## Cause

A hidden group sent no receipt of any kind, and was kept only for messages.

## Fix

It sends acknowledgements, and stays on the disk until those are noted, if the user left by their own word and the sender still has a seat.

## Cost

It stays, hidden, for as long as that sender is away.

## Tests

`roll_calls::an_acknowledgement_arrives_although_its_giver_has_deleted_the_group_which_is_then_erased`

## Attempts to break it

A tester ran the first case again on real processes, and then with the sender wiped, the sender restored, and the giver restarted. The acknowledgement arrived in all four.
The group was erased within 30 s, also when the sender had left or been removed. After the giver's restart it was still there two minutes later, as a hidden group then waits ten.
