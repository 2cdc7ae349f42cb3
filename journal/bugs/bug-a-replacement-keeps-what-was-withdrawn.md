# A replacement keeps what was withdrawn

**Fixed.** G2. Wrong answer. Found by an outside test of the desk and lost devices.

## How it showed

Markers and orders that ended between the report and the confirmation are current for it. Tell its user what has changed.

## Cause

An heir gets just the epochs that list its forebear, and nothing passes on later revisions.

## Fix

[The rule](../present.md) takes the lost device's seat for an earlier one of its heir's.

## Test

`present::a_replacement_learns_what_has_ended_since_the_report`, and the case `seats/replacement_keeps_withdrawn`.
