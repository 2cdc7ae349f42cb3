# A deletion left a handed-over file on one disk

**Fixed.** I5. Loss. Found by an outside test of changes of shift.

## How it showed

A founder put a file in a new group, added three, and handed it to one. The founder deleted the group, that one lost their disk, and the file was gone.

## Cause

What was only ever between two may be left to the other, since it was never saved. But this file's handover was.

## Fix

That exception does not hold for a file that a handover among more than two may quote.

## Cost

The leaver keeps a hidden copy until the other has deleted the group too.

## Tests

The case `copies/lone_file_handed_to_one`.
