# Some marks in the app are stale

**Open.** A26. Wrong answer. Found by an outside test of the app.

## How it shows

A withdrawn urgent message keeps its badge red, and an unsent one says "not a member" after a new invitation. A reload just after enrolling skips the characters to compare.

## Likely cause

Not traced.

## Test

None.
