# What waited on the page vanished without a word when the node came back from a backup

**Fixed.** Loss. Found by a tester of the clients.

## How it showed

A page that was opened by `tidewater link` held a message and a draft while its node was down. The node came back from a backup. The page said only that it needed its link, and the new link had neither.

## Cause

Such a node has a new token, the new link is of another origin, and that page keeps texts in memory alone.

## Fix

The page shows those texts, and says to copy them. It can't send them, since it can't tell that node from a stranger on its port.

## Cost

The user has to copy them.

## Tests

"a page that needs a new link shows what it has yet to send" in `web/tests/port.test.js`.

## Attempts to break it

A tester ran the first case again. After a restore and after a wipe the page told the user to copy what waited, and after a plain restart it sent the message and kept the draft.
When another node had the port for a moment, the page said that the message "will not be sent from here", and then sent it once the right node was back (2 of 2).
With the mended words it said that it sends the message only if Tidewater comes back as it was, and then did so, once (one run).
