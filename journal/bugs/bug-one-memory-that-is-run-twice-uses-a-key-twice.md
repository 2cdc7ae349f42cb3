# One memory that is run twice uses a key twice

**Partly fixed.** K45. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Two texts are then sealed under one key and nonce. Never resume a snapshot of a running node.

## Cause

A message's key follows from its number, and a datagram's nonce is a counter. Both are in the memory.

The datagrams were the worse half. A listener who had recorded both runs got the XOR of two datagrams' contents, and could work out the Poly1305 key for that number.

## Fix for the datagrams

They are sealed with AES-256-GCM-SIV (RFC 8452), from RustCrypto's `aes-gcm-siv`, under the two keys of Noise's `Split`. If a number is given twice, that shows only whether the two contents are the same. Its tag has 16 bytes too, so no size has changed.
The handshake keeps its cipher, so a node can still name a peer of any other version. Each of its messages is written in one step, with a new ephemeral key.

[An earlier patch](../datagrams-with-synthetic-nonces.patch) had the same effect with BLAKE3 and XChaCha20. It was not taken, because that construction was our own.
The crate says that it has had no audit itself, and that its AES and POLYVAL have.

## Cost

Wire format 16. And time, on a processor without instructions for AES, such as a Raspberry Pi 4's, and in a browser. These are µs to set a key and seal one datagram, the best and worst of five alternating runs of 20,000, in a loop around the two crates on an AMD EPYC.
"Portable" is with each crate's `backend="soft"`. Neither a Pi nor a phone was measured.

| bytes | ChaCha20-Poly1305 | AES-GCM-SIV | portable ChaCha20-Poly1305 | portable AES-GCM-SIV |
|---|---|---|---|---|
| 30 | 1.41 to 1.61 | 0.92 | 0.33 to 0.36 | 6.1 to 6.3 |
| 200 | 2.30 to 2.34 | 0.97 to 0.98 | 0.76 to 0.84 | 7.4 to 7.9 |
| 1,178 | 3.08 to 3.22 | 1.27 to 1.43 | 3.04 to 3.32 | 18.1 to 19.2 |

## Why the messages are left

This is by reasoning. A resumed node need not be able to tell: its clocks come back with it, and the fresh randomness that it mixes in at each wake looks the same in a first run and a second. So it could avoid twins only by drawing each message's number, and order, receipts and tallies all rest on counting.

RFC 9420's reuse guard, four random bytes in the nonce, would give twins two key streams. They would still be twins, so the test would fail as before. And it would hide next to nothing, since here no server sees a ciphertext.
One travels only inside a link or a bundle, to those who are owed its epoch's key, and a signature stops forgeries. The guard would matter to someone who has taken both ciphertexts from a disk that lacks their key, or has one from there and the other's key from a handover.
For that it would cost four bytes in every message, and a second stored form for good, since what is signed can't be sealed again.

A cipher that keeps the length and mixes the whole text, such as HCTR2, would cost no byte, but also needs the second form. GCM-SIV needs its tag to decrypt, and briefs and the archive leave that out.

## Tests

`limits::one_memory_that_is_run_twice_shows_a_listener_nothing`, which was expected to fail. What is left: `limits::known_issue_one_memory_that_is_run_twice_signs_no_twins`.
