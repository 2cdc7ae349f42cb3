# The map's ages stand still while the node is stopped

**Open.** A20. Wrong answer. Found by an outside test of the app.

## How it shows

With nobody in reach it also says that the group sees where you are.

## Likely cause

Not traced.

## Test

`web/tests/known-map-and-log.test.js`.
