# A restarted node held back a removal for old messages

**Fixed.** Lateness. Found by the review of cd740aa.

## How it showed

A node was asked for a removal at 2.1 s, and signed it at 19.75 s, when the quiet had lasted over 13 s.

## Cause

After a start, a node signs and commits nothing until it has the ledgers in reach. That wait also covered the fetch of messages that may make its own leftovers needless, for up to 20 s.

## Fix

That fetch holds up sealing only. A ledger that is slow to come still holds up a removal, as it must.

## Cost

None.

## Tests

`listening::tests::old_messages_that_are_being_fetched_hold_up_sealing_and_not_removals`. The seed that first showed it now keeps every promise.

## Attempts to break it

A tester restarted a real node with a leftover and 480 kB of backlog behind 32, 64 and 256 kbit/s. Its removal reached the others in 0.4 to 2.8 s, and the removed member did not get the leftover.
