# A stranger could silence a sender's alarms, since a replacement counted in every group

**Fixed.** Security. Found by a tester of recent fixes, and by one of the clients.

## How it showed

In a group of its own, which the victim never accepted, a stranger had the victim "replace" a colleague. That colleague's urgent messages and orders were then pinned in no group.
In plain use, a replacement got a pin for an order in a group that had not confirmed it, which it could neither acknowledge nor dismiss.

## Cause

The app's index had one list of forebears for all groups, and took their messages for the user's own.

## Fix

Each group has its own list.

## Cost

The index is built again once, from the log. Drafts and read marks are kept, and so an urgent message that had been silenced stays without a pin.

## Tests

`a_replacement_in_one_group_silences_nobody_in_another`, and `so_does_an_index_of_the_last_layout` for the change.

## Attempts to break it

None yet.
