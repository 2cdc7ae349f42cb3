# One memory that is run twice uses a key twice

**Open.** K45. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Two texts are then sealed under one key and nonce. Never resume a snapshot of a running node.

## Cause

A message's key follows from its number, and a datagram's nonce is a counter. Both are in the memory.

The datagrams are the worse half. A sealed message goes only to those who may read it, but a listener who has recorded both runs gets the XOR of two datagrams' contents. The second test shows that.

## Why it is left

By reasoning, a resumed node need not be able to tell: its clocks come back with it, and the fresh randomness that it mixes in at each wake looks the same in a first run and a second. So it could avoid twins only by drawing each message's number, and order, receipts and tallies all rest on counting.

## What was tried

[A patch](../datagrams-with-synthetic-nonces.patch) makes each datagram's nonce a keyed hash of its number and contents, which is also its tag. It costs no byte. With it the second test's demand holds, and the attack tests of `recording`, `outsider`, `frames` and `nuisance` pass.

It is not in the product. It puts a construction of our own in place of Noise's on every datagram, and nobody has reviewed it. Its cost in time was not measured, and the fuzzer's raw links would have to follow. For messages the same would need a new stored form, and the 16 bytes that a brief saves.

## Tests

`limits::known_issue_one_memory_that_is_run_twice_signs_no_twins`, `limits::known_issue_one_memory_that_is_run_twice_shows_a_listener_nothing`.
