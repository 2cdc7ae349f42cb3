# A stream skipped a message after a full disk

**Fixed.** I309. Loss. Found by an outside check of a record of requests under faults.

## How it showed

A reader's disk filled while a message was being synced, and its client connected again while the node was read-only. Once there was room, the stream went on with later events and never gave that message: 15 skips in 42 fillings.

## Cause

The read-only node hides a record whose sync has failed, and the node that takes its place recovers it. Streams were ended when the disk failed, but not at that second change of node. So one that was level with the read-only node took the next live event.

## Fix

Streams end at both changes, as they already did on a phone. The client connects again, and is given the rest from the disk.

## Cost

One more connection.

## Test

The case `losses/stream_skips_a_message_after_a_full_disk`.
