# With the browser's storage full, a message vanished with no word

**Fixed.** P2. Loss. Found by an outside test of a phone's own node.

## How it showed

In Firefox, whose quota covers a page's own storage, a file and its caption were sent while that was full. The composer was emptied, and neither was ever shown or sent.

## Cause

`strand` in `web/js/node/outbox.js` marked a message as stored before a write that threw. The next look found no such entry, and took it for one that another tab had sent.
A draft's write threw likewise, before its retry was set.

## Fix

Every write to the browser's storage goes through `store`, which says whether there was room. What did not fit waits in the page, which asks before it is closed.

**What is left.** If the page is ended while both the node and the storage are full, the message goes with it. It was shown as not sent until then.

## Test

`web/tests/full-storage.test.js` failed before.
