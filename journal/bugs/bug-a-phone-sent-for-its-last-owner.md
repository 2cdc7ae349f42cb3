# A phone that was paired with another node sent its last owner's messages in the new owner's name

**Fixed.** Security. Found by a tester of the clients.

## How it showed

Ana's pocket node died while a message and a draft waited on her phone. The phone was then paired with Luis's, at the same address. Others were shown "Luis: I am hurt", and his node had her draft.

## Cause

To a browser those nodes are one origin, and what was stored did not say whose it was.

## Fix

It does now. Another's message is shown as one that may or may not have gone out, and another's draft is left where it is. Both are given to their own node if the page is back with it.

## Cost

One more request for a message that has waited. Whoever has the phone can still read such a message.

## Tests

"what was written for one node…" in `web/tests/waiting.test.js`.

## Attempts to break it

A tester ran the first case again, and three more with the page left open. Nothing was sent in the other's name, and the other node got no draft. Back with its own node, the phone gave that the draft.
But a message whose answer had been lost was called "Not sent" though a member had read it (2 of 2). And back with its own node the phone still refused the message, as written for another device (1 of 1).
With the mended code the page said that the first may or may not have been sent, and sent the second, once, when it was back with its own node (one run each).
