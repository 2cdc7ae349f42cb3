# A node that was out of a group gave its old markers as current

**Fixed.** I333. Wrong answer. Found by an outside test of changes of shift.

## How it showed

Its feed for ATAK went on giving a marker that had been taken off since, with no warning.

## Cause

Only a node that was back doubted its markers.

## Fix

All markers of a group in which the node has no seat are unconfirmed.

## Cost

None.

## Tests

`present::someone_who_is_out_is_sure_of_no_marker`.
