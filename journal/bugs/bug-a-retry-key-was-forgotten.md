# A retry key was forgotten with a lost disk or an expiry, and the message went out twice

**Fixed.** Wrong answer. Found by a tester of the clients, and one of the core.

## How it showed

On real processes, a saved send was repeated with the same key after a wipe or a restore. It got a new ID, and every reader was shown it twice. So it was after the first had expired. The example bot answered all old pings again.

## Cause

The key was only in a row of the sender's disk, which expiry erased since it has a hash of the text.

## Fix

The body carries a keyed hash of the key, and the message's ID follows from that and the content alone. So a retry has the same ID on any disk. If the first has come back, nothing is sent. If it comes back while the retry waits,
as it does while the node listens, it takes the retry's place. After expiry the row stays without the hash, and the key is refused.

A user who [passes over every holder](bug-order-when-no-holder-is-in-reach.md) may still send it again. It then has the same ID, and the app shows it once.

## Cost

A body is one byte longer, and 13 with a key, as the app's always have. A group with expiry keeps some 50 bytes for each of this node's own keyed messages for good.
In such a group, a retry that the first overtakes has its `accepted` event read with the first one's clocks afterwards, so that its text expires.

## Tests

`outbox::a_retry_sends_nothing_more_after_a_lost_disk_however_soon_it_comes`, `outbox::a_retry_sends_nothing_more_after_its_message_has_expired`

## Attempts to break it

A tester retried orders among new ones after a wipe or a restore, before and after the first ones came back, across a second restart or restore, and with expiry: in 7 cases on real processes each kept its ID, was shown once, and kept its acknowledgements. With the only holder passed over, readers got it twice under one ID, and the app showed it once. A key whose message has expired is taken again after a wipe.
