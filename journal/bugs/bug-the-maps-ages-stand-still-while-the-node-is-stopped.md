# The map's ages stand still while the node is stopped

**Fixed.** A20. Wrong answer. Found by an outside test of the app.

## How it shows

With nobody in reach it also says that the group sees where you are.

## Cause

The panel showed the ages of its last answer, and its note went only by the sharing's end.

## Fix

It adds the time since that answer. The note says when nobody is getting the position.

## Tests

In `web/tests/map.test.js`.
