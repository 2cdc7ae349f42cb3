# Over 200 messages after a lost disk sort among older ones

**Open.** Wrong answer. I970. Found by an outside test of the clients.

## How it showed

A sender wrote 250 messages after a lost disk, before the holder of 400 older ones was back. At two devices the conversation then ended with the old ones. The event log has the right order.

## Cause

`send_order.rs` moves nothing if over `MOST_MOVED` entries would move, so that no sender can make each message move all the others.

## Fix

None was tried. A mark on that sender, and one pass over its entries for many arrivals, would bound the work without the cut.

## Test

The case `clients/wiped_senders_messages_sort_above_its_old_ones`, which is expected to fail.
