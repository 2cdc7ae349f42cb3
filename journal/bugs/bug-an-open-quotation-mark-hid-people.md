# `provision` left people out after an open quotation mark

**Fixed.** Other. Found by a tester of the operator's tools.

## How it showed

A sheet of four people, with such a mark in a column of notes, made two folders and no complaint.

## Cause

The reader takes the cell to go on to the next quotation mark, or to the end of the file.

## Fix

A row is a mistake if a quoted cell has several lines and does not end where a cell can.

## Cost

None.

## Tests

`organisation::a_sheet_in_which_an_open_quotation_mark_hides_rows_is_refused`.

## Attempts to break it

A tester found that a single open mark in a row is refused, and that a true note of two lines passes. But [three other sheets](bug-a-quotation-mark-still-hid-people.md) still lost people.
