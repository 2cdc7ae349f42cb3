# A full node never made room, though four others held every file

**Fixed.** B2. A wait without end. Found by an outside test of files and mail.

## How it showed

One sender's share filled with files for which the node ranked among the first three. A tap on a new photo stayed at `no_room`.

## Cause

An eviction counted only holders who rank before the node. That was all that kept two from counting each other.

## Fix

While the user waits for room, to open a file or to send one, any three holders count. A node that says `Filed` gives up that eviction, so the last to ask has three who stay.

## Cost

The send that finds no room is still refused, and works once room has been made. A keeper fetches such a file again when it has room.

## Tests

In `keeping`: `a_full_keeper_makes_room_for_what_its_user_asks_for_or_sends` and `members_who_all_make_room_for_their_users_at_once_leave_three_copies`.
