# A box dropped confirmed mail with 99% of its room free

**Fixed.** Loss. I1171. Found by an outside test.

## How it showed

After 8,500 short texts a box held 6 MB of 537, and had dropped the first. Its sender was still told that the box had it, and did not leave it again.

## Cause

Each bundle counts as 4 KB against a share of 32 MB, and that was enforced however empty the bag was. A visitor took its inventory's presence for that of all before it, though the oldest go first. So a bundle's fortnight ended unnoticed too.

## Fix

A share limits only files, until the bag is full or its disk short. Whoever is beyond a share then gives way first. A listing names the visitor's oldest bundle. If that is later than the first which the visitor counts on, it says no more that the box has anything, and leaves it all again.

## Cost

One user, or strangers, can fill a bag's idle room with messages, up to the 512 MB or the disk's reserve. Ten more bytes in a listing, and a row for each group and box. What an earlier release had left is left once more. A reader who has sent no inventory is still left only the newest 2,048 messages.

## Tests

In `mail::custody`: `a_box_with_room_keeps_more_than_a_share_of_one_users_messages`, `a_message_that_a_box_has_dropped_is_left_again`, `a_box_on_a_short_disk_takes_others_mail_in_place_of_what_is_beyond_a_share`.
