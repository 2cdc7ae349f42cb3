# A message that waited for its node has the wrong time

**Open.** A15. Wrong answer. Found by an outside test of the app.

## How it shows

It is dated when the node starts.

## Likely cause

The outbox does not send the time of writing.

## Test

None.
