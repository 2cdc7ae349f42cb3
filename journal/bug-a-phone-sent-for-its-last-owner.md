# A phone that was paired with another node sent its last owner's messages in the new owner's name

**Fixed.** Security. Found by a tester of the clients.

## How it showed

Ana's pocket node died while a message and a draft waited on her phone. The phone was then paired with Luis's, at the same address. Others were shown "Luis: I am hurt", and his node had her draft.

## Cause

To a browser those nodes are one origin, and what was stored did not say whose it was.

## Fix

It does now. Another's message is shown as not sent, and another's draft is left where it is.

## Cost

One more request for a message that has waited. Whoever has the phone can still read such a message.

## Tests

"what was written for one node…" in `web/tests/waiting.test.js`.

## Attempts to break it

None yet.
