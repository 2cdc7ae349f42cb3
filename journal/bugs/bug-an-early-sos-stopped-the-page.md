# A call for help that the node took early stopped the page

**Fixed.** Hang. Found by a browser test that failed by chance, about one run in thirty on a busy machine.

## How it showed

A page opened while its node was away, and its user pressed SOS. The call went out once the node was back, but the page froze, half drawn, and never showed it or who was coming.

## Cause

The retry of the call and the page's reconnection race. If the call won, the page fetched the open calls before it knew whose device it was, and drawing one threw.

## Fix

The page asks for nothing until it knows its user. It always asked again then.

## Tests

`a call that the node takes before the page knows its user does not stop the page` in `web/tests/sos.test.js` holds that answer back, and fails without the fix.
