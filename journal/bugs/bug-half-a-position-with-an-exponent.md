# Half a position with an exponent was taken for a whole one

**Fixed.** I491. Wrong answer. Found by an outside test of fixes. A fix of how printed degrees are read had caused it.

## How it showed

`5,15E+01`, which is 51.5 with a decimal comma, was sent as 5 N, 150 E, by the command line and the app.

## Cause

An exponent was taken as proof that the comma parts two angles.

## Fix

With no point in the text, a comma between two digits parts nothing.

## Cost

None.

## Test

Three rows of `web/tests/positions.json`, which both readers must pass.
