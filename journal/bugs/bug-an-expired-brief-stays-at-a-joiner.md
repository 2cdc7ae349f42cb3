# An expired brief stays at a joiner

**Open.** C10. Wrong answer. Found by an outside test of the clients.

## How it shows

A new one does not replace it. Have the joiner pin the right one.

## Likely cause

A copy gets a whole new life, but its holders drop the row with the original.

## Test

The case `seats/expired_brief_stays_at_joiner`.
