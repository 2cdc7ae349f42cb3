# `provision` still left people out after a quotation mark

**Fixed.** Other. Found by a tester of the operator's tools.

## How it showed

With an open mark in the headings, two ditto marks, or an open mark and a later inch mark, it made too few folders and no complaint.

## Cause

[The first fix](bug-an-open-quotation-mark-hid-people.md) did not look at the headings, and the other two are legal CSV.

## Fix

The headings are checked too. A cell of several lines is refused if it has enough delimiters to hold a row.

## Cost

A true note of several lines with that many commas has to be put on one line.

## Tests

`organisation::a_quotation_mark_in_the_headings_or_one_that_a_later_row_seems_to_close_hides_no_rows`. What that left looked just like a cell of two lines, and [was mended later](../rosters.md#stray-quotation-marks): `marks_at_the_end_of_one_row_and_the_start_of_the_next_are_noticed`.

## Attempts to break it

A tester gave `provision` 500 random sheets with one to three stray marks. It refused 317 and made everyone's folder from 167, but from 16 it still left people out in silence.
The plainest has two ditto marks in rows that omit their empty last cells.
To measure a row against its own width too mended none of the 16. So every cell of several lines that has the delimiter is now refused, and has to be put on one line.
Another tester saw that one refused, but the same 500 sheets still lost people from 16. Of 300 with just two ditto marks 22 did, where 29 had before.
With the last form all 300 were refused. Of the 500, 4 still lost one person each: there the marks join one row's end to the next row's start, with no delimiter between them.
