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

`a_replacement_in_one_group_silences_nobody_in_another`, and `an_index_of_the_last_layout_keeps_what_the_user_has_read_dismissed_and_written` for the change.

## Attempts to break it

A tester ran the first cases again. The stranger silenced nothing in 3 of 3, and in 3 of 3 an order for the lost key had no pin where the new one was not confirmed.
Four folders of the earlier program were then opened by this one: after a stop, after a kill, as a copy, and with six kills during the first request.
All 456 entries of each, with their unread marks, 200 pins and three drafts, were as before.
