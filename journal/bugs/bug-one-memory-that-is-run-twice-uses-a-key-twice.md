# One memory that is run twice uses a key twice

**Open.** K45. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Two texts are then sealed under one key and nonce. Never resume a snapshot of a running node.

## Cause

A message's key follows from its number, and a datagram's nonce is a counter. Both are in the memory.

The datagrams are the worse half. A sealed message goes only to those who may read it, but a listener who has recorded both runs gets the XOR of two datagrams' contents. The second test shows that.

## Why it is left

No fix was built; this is by reasoning.

A resumed node need not be able to tell: its clocks come back with it, and the fresh randomness that it mixes in at each wake looks the same in a first run and a second. So it could avoid twins only by drawing each message's number, and order, receipts and tallies all rest on counting.

The key streams can be fixed, by a cipher that bears a repeated nonce, such as AES-GCM-SIV. For datagrams that costs no byte, and changes only the wire, but it leaves the Noise standard. For messages it needs a new stored form, and the 16 bytes that a brief saves. The datagrams should come first.

## Tests

`limits::known_issue_one_memory_that_is_run_twice_signs_no_twins`, `limits::known_issue_one_memory_that_is_run_twice_shows_a_listener_nothing`.
