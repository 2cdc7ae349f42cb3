# A joiner is not told which order was cancelled

**Open.** A12. Wrong answer. Found by an outside test of the app.

## How it shows

Search and export also lack handed-over messages.

## Likely cause

Not traced.

## Test

None.
