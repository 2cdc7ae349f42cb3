# With six tabs open, urgent messages and sends took over ten seconds

**Fixed.** Hang. Found by a tester of the clients.

## How it showed

With no fault, and the page looked connected.

## Cause

A browser has six connections to a host, and each tab held one for its stream.

## Fix

Three tabs hold a stream. The rest ask twice a second, and take over when one is closed.

## Cost

Those see an event up to half a second later.

## Tests

The last in `web/tests/waiting.test.js`.

## Attempts to break it

None yet.
