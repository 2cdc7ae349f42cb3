# A file whose caption was corrected again was not passed on

**Fixed.** Y3. Loss. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A member was handed a file under a corrected caption, which was then corrected again. Her own handover had the caption without the file.

## Cause

The file was catalogued under the first correction's ID, and looked for under the original's.

## Fix

`HandedFiles` knows an enclosed file by its original's ID and sender.

## Cost

None known.

## Tests

The case `heirs/twice_corrected_file_is_not_passed_on`.
