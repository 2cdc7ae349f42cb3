# The log's dialog forgets what was chosen

**Open.** A14. Wrong answer. Found by an outside test of the app.

## How it shows

Once it is opened again it prints private messages, and a date with no time is ignored. Check the printout.

## Likely cause

Not traced.

## Test

`web/tests/known-map-and-log.test.js`.
