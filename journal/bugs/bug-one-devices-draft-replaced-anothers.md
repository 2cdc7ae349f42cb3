# One device's draft replaced another's unseen

**Fixed.** Loss. Found by a tester of the clients.

## How it showed

A report was drafted on the phone. The laptop, on which something had been written before, showed an empty box, and its first keystroke replaced the report.

## Cause

A page went by what it had last written, for as long as it was open. A draft that had waited for the node also replaced whatever the node had by then.

## Fix

Once the node has a draft, the page goes by the node. A draft that has waited knows which texts it was written over. If the node has another, both are kept, one below the other.

## Cost

One more request for a draft that has waited. Of two who type within the same two seconds, the later still wins.

## Tests

The fourth and fifth in `web/tests/waiting.test.js`.

## Attempts to break it

A tester ran the first case again in a browser, and nothing more. It held.
