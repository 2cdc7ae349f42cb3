# A handed-over reply lacks its quote

**Open.** A11. Wrong answer. Found by an outside test of the app.

## How it shows

It can seem to answer another question.

## Likely cause

`Quote` ignores what a message replies to.

## Test

None.
