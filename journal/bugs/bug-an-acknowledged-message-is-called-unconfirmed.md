# An acknowledged message is called unconfirmed

**Open.** A21. Wrong answer. Found by an outside test of the app.

## How it shows

That is by mail. The acknowledgement is true.

## Likely cause

Not traced.

## Test

None.
