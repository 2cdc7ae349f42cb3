# Small files that were sent just after a returner's invitation did not come unasked

**Fixed.** I9. Lateness. Found by an outside test of changes of shift.

## How it showed

All 24 were `absent` a minute later, on a node that had deleted the group and still held it.

## Cause

The group still counted as deleted for up to 2 s. The files were not looked at again when that ended.

## Fix

Whether it is deleted is among what a review follows from.

## Cost

None.

## Tests

The case `copies/returners_first_files_stay_absent`.
