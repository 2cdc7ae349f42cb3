# A colleague's group turned into a silent request, and a block then erased it

**Fixed.** Loss. Found by a tester of the core and by one of the clients.

## How it showed

On real processes, a colleague invited someone to a second group, and then left the first. The second became a request: its pinned order vanished, and nothing in it rang any more. To block that person then left the group and erased it.

## Cause

Whether a group is a request was worked out anew each time, from who is a colleague now.

## Fix

A node notes, within two seconds and before any block, each seat that is no request. That seat stays none, and no block declines it. Its bounds still go by the present colleagues, so a thief's groups leave their room.

## Cost

One new row. The groups that a colleague's thief has made have to be left one by one.

## Tests

`requests::a_colleagues_group_stays_no_request_when_they_are_a_colleague_no_more`

## Attempts to break it

On real processes a tester had the blocked colleague remove the user and add them again, which hid the group and its messages. The fix had caused that, and it is mended: `requests::someone_who_is_blocked_cannot_hide_a_shared_group_by_giving_a_new_seat_in_it`.
