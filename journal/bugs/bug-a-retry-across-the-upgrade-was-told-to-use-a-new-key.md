# A retry across the upgrade was told to use a new key

**Fixed.** I29. Wrong answer. Found by an outside test of the clients.

## How it showed

Release 0.2.0 forwarded a marker, and handed over a corrected file, each with a retry key. After the upgrade the same requests got `bad_retry_key`.

## Cause

That release kept no record of such a request, so a retry was judged by the message that it makes, which is now another.

## Fix

Where this disk has the key and no record of its request, the first message is held against the request: a forward's text, position and file, or a handover's people, time and count.

## Cost

A key of 0.2.0 that is used again for the same people and time, with other messages, gets the first answer and no refusal. A retry after both the upgrade and a lost disk is still refused.

## Tests

The case `upgrades/retry_across_upgrade`.
