# A marker that was taken off can't be brought back

**Open.** A17. Wrong answer. Found by an outside test of the app.

## How it shows

Withdrawing that is accepted, and the log says "on the map". Place it anew.

## Likely cause

Not traced.

## Test

None.
