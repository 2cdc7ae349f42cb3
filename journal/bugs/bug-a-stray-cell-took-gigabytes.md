# A stray cell took gigabytes

**Fixed.** I1235. Found by an outside review.

## How it showed

One value in the last row, under ten columns, took a box to 895 MB and over a second, at each change on the page.

## Cause

The library fills the whole rectangle, which was then copied.

## Fix

An .xlsx is read cell by cell: the same file takes 0.02 s, and does not raise the peak. The library can't do that for .ods or .xls, so their extent is measured first, and a far cell is refused by its name. So is one beyond the 256th column, in the sheet that is used.

## Cost

An .ods or .xls is refused also for a far cell on another sheet.

## Test

`roster::tests::a_far_cell_…`, and "a stray far cell is named" in `setup.test.js`.
