# One busy group kept the page from sending in any other

**Fixed.** Hang. Found by a tester of the clients.

## How it showed

A group with 4,096 unsaved messages answered `busy` to one more. An urgent message in another group then stayed on the page, and the first could not be taken back.

## Cause

The page had one queue for all groups, and tried its first message again for ever.

## Fix

Each group has its own queue. A message that was answered `busy` can be taken back, once any try that is under way has failed too. Those behind it give the same reason.

## Cost

None.

## Tests

The last in `web/tests/outbox.test.js`.

## Attempts to break it

A tester filled a real node's group with 4,096 messages, and an urgent one in another group went out. A retry of one that the full group had taken got its ID, and not `busy`.
With two tabs open and `busy` feigned, a message that was taken back in either was not sent, and the one behind it was.
