# The banner "No member has answered" is cut off on a phone

**Open.** A24. Wrong answer. Found by an outside test of the app.

## How it shows

It has no button for 5 s, and speaks of backups, which phones lack.

## Likely cause

Its layout.

## Test

None.
