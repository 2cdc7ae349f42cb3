# Someone who was owed messages was not looked for once 64 more had left

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

A node was off from its invitation until after its removal, and 90 more left. An hour after its start it had nothing. It knew nobody to call.

## Cause

Only the last 64 to leave are in memory, and an account was closed when its person left memory, settled or not.

## Fix

An unsettled account is noted on the disk, and each of the group's check-ins brings one back to be looked for.

## Cost

The dead are looked for now and then, for good. The more there are, the longer it takes to find one who is alive. The note is on each holder's disk, and a holder who is wiped may not make it again.

## Tests

`leavers::someone_who_is_still_owed_a_message_is_looked_for_however_many_have_left_since` showed it, and passes now.

## Attempts to break it

A second reader found nothing, by reading only.
