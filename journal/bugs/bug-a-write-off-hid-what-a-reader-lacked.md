# Holders erased saved messages that a member lacked, once any message of the group had expired

**Fixed.** Loss. Found by a tester of the core.

## How it showed

On real processes, in 4 runs of 4. One message of a group had expired, and the group kept messages for good again. One member's disk was down to its reserve.
The other three saved some messages, left, and deleted the group. All three erased it, and that member never got them. Messages with a day still to live went the same way.

## Cause

What still differs at the end of a peer's list of shelves is written off as expired. That took in this node's own live shelves below the peer's lowest, which the peer only lacked.
Its hellos then seemed to match, so it counted as level, and even as a holder.

## Fix

A shelf that is kept for good is never written off. One that has yet to expire still is, since the peer may have erased it, and no tally tells the two apart.
But the write-off names the highest such shelf. While that or a lower one that expires is here, the peer is neither level nor a holder, so a deleted group stays.

## Cost

The end of a list goes through this node's remaining shelves, in a group where something has expired. A write-off's row on the disk has one more field.
A deleted group may stay until its own copies expire, for a reader who has both missed some expired messages and erased others sooner than this node.

## Tests

`leavers::what_a_reader_lacks_is_not_written_off_with_what_has_expired` and `leavers::a_deleted_group_is_kept_for_a_reader_who_lacks_what_has_yet_to_expire` failed before.

## Attempts to break it

A tester ran it on real processes, with messages kept for good or for a day, over several epochs, with holders who restarted before or after deleting, and a reader who had missed the expired message. In each of the 10 runs that were followed to the end, the reader got all 30.
Holders who restarted after deleting had not all erased the group four minutes later. Where nothing had expired, two of three still kept it after eight.
