# A restored node left a group, for a block that its user had lifted

**Fixed.** Loss. Found by a tester of the clients.

## How it showed

On real processes, a user blocked someone, made a backup, unblocked them, and wrote in their group. When the backup was put back the node left that group and hid it, unasked.

## Cause

The backup had the block, and not that the seat had been accepted.

## Fix

A block on a disk that is known to be old declines nothing. It makes requests of that person's invitations, until the user blocks them again. An image does so from when it is found out.

## Cost

One new row. After a restore someone who is blocked can put silent requests in the list, until one more tap.

## Tests

`requests::a_block_in_a_backup_gives_up_no_seat_until_the_user_repeats_it`

## Attempts to break it

A tester tried a restore, a restart and a second block, on real processes. It held.
