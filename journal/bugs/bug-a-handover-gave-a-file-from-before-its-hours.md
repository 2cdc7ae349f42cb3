# A handover gave a file from before its hours

**Fixed.** Y2. Leak. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A member was handed an old file, whose caption was corrected later. She shared only the time since, and the file went too.

## Cause

For a file that came in a handover, `original_file` took the correction's time for the original's.

## Fix

`HandedFiles` takes such a file and its true time from the handover that brought it. That handover's `since_unix_s` was weighed as a bound, and would have left out files that are within the hours.

## Cost

None known.

## Tests

The case `heirs/file_from_before_the_hours`.
