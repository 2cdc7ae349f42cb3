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

A tester ran the first case again: with seven tabs, an urgent message was shown within 0.6 s and the user's own sent within 0.9 s, 3 times of 3.
The eighth tab, in Chromium and in Firefox, went on through a kill of the node and a burst of 300 messages, sent nothing twice, and took over a stream when five others were closed.
A tab that polls also noticed a paused node in 13 s, and rang once for each of 7 urgent messages over that pause, three restarts and a restore.
