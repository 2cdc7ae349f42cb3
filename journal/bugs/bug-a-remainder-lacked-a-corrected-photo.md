# A remainder had a corrected photo without its photo

**Fixed.** I328. Loss. Found by an outside test of changes of shift.

## How it showed

A relief passed its hours on, and then shared a correction of a caption that had come since. That quote had no file.

## Cause

Handed files were looked for only in the handovers that came within the remainder.

## Fix

They are looked for in all of the sharer's, if a correction needs one.

## Cost

None.

## Tests

The case `heirs/remainder_lacks_a_corrected_photo`.
