# The page did not notice a paused node, and what was sent vanished from it

**Fixed.** Wrong answer. Found by a tester of the clients.

## How it showed

With its node paused, the page said "3 of 3 members in reach" for as long as it was watched. A message that was sent was neither on the screen nor in the browser's storage.

## Cause

Only a phone watched for silence. A message was shown and stored only after an error, and a call into silence has none.

## Fix

Every page gives up after 13 s without a heartbeat, or without an answer to a simple question. A message that the node has not taken in a second is shown and stored.

## Cost

A slow node has the browser store a message, unencrypted, until it takes it.

## Tests

The first two in `web/tests/outbox.test.js`.

## Attempts to break it

A tester sent five messages in two groups to a paused node, let it go on, and swapped the tab for a new one. Each arrived once, in its group's order, and none stayed in the browser's storage.
