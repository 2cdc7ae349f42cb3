# A map shows 2,000 markers at most, and does not say so

**Fixed.** Wrong answer. i574. found by going through every bound.

Three camps each put 700 markers on one group's map. After the heal all show the same 2,000.

## Cause

A node refuses its user's markers from 1,000 on, and reads twice that many, for the two sides of a split.

## Fix

The node reads 1,000 rows in a turn, and the API puts the pages together. So every client gets all, as it is, and a long map holds up nothing else in the node.
A word that the map has more would have left hazards off it. Pages in the API would have left every program for 0.3.0 with the first.

## Cost

A member who floods the map makes each look at it slow, as far as its ration goes, until it is removed for cause.

## Test

`map::the_map_has_all_markers_of_three_camps_that_have_each_nearly_filled_it`, which was the known issue.
