# A desk refused the spreadsheet that set it up

**Fixed.** I1236. Found by an outside review.

## How it showed

The desk said that no row has the headings Name and Groups.

## Cause

It knew only the headings of a kit's roster, and not what the user had chosen on the page.

## Fix

Each box keeps those choices, sealed. Its desk reads by them, or by a new guess if columns have moved, and takes the result only if it is the very list that the user saw.

## Cost

One more file in a box's folder, `kit-choices`. A box that 0.4.0 set up lacks it, and refuses the sheet as before.

## Test

`setup::a_desk_takes_the_spreadsheet_…`.
