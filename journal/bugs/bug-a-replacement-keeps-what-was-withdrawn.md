# A replacement keeps what was withdrawn

**Open.** G2. Wrong answer. Found by an outside test of the desk and lost devices.

## How it shows

Markers and orders that ended between the report and the confirmation are current for it. Tell its user what has changed.

## Likely cause

An heir gets just the epochs that list its forebear, and nothing passes on later revisions.

## Test

The case `seats/replacement_keeps_withdrawn`.
