# Merged cells gave wrong people and groups

**Fixed.** I1231. Found by an outside test of the set-up page.

## How it showed

A merged first and last name read "Ben Okafor Ben Okafor". In CSV only the first of a merged block had its team, and "Name" over "First" and "Last" made a person called First.

## Cause

Each part of a merged cell was read, and nothing knew the shapes that merging leaves in CSV.

## Fix

A cell that is merged across columns is read once. The page asks whether a column's blanks stand for the cell above, and `provision` notes them. Headings on two rows are read together.

## Cost

A sheet in which someone really has no team may get one question.

## Test

`untidy::tests::the_blanks_that_…` and `a_name_that_was_merged_…`, and "merged cells that were saved as CSV" in `setup.test.js`.
