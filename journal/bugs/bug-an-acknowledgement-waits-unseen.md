# An acknowledgement waits unseen

**Open.** A7. Wrong answer. Found by an outside test of the app.

## How it shows

A phone that was opened with no member in reach says "You acknowledged", and sends nothing until you go on without them in the conversation.

## Likely cause

Not traced.

## Test

None.
