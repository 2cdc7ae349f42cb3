# Half a position with an exponent was taken for a whole one

**Fixed.** I491, I522. Wrong answer. Found by an outside test of fixes. A fix of how printed degrees are read had caused it.

## How it showed

`5,15E+01`, which is 51.5 with a decimal comma, was sent as 5 N, 150 E, by the command line and the app.

## Cause

An exponent was taken as proof that the comma parts two angles.

## Fix

With no point in the text, a comma between a first whole number and a digit parts nothing. The first form of that rule took any comma between digits, and so refused `1e-05,36` (I522).

## Cost

None.

## Test

Four rows of `web/tests/positions.json`, which both readers must pass.
