# A comma, and a column's style, gave seats

**Fixed.** I53. Wrong answer. Found by an outside test of the operator's tools.

## How it showed

"Command, night" and "Kitchen, night" made a group "night". An .ods cell that its column strikes out was read.

## Cause

A comma was doubted only beside a semicolon in the same cell. Default styles were not read.

## Fix

In a roster that has semicolons, a comma parts only groups that other cells name, and is otherwise refused. A cell with no style has its row's or its column's.

## Cost

Commas still part groups in a roster that has no semicolon, as they did in 0.2.0.

## Tests

The case `tools/roster_comma_and_struck_column`.
