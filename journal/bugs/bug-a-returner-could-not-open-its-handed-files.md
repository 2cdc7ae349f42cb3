# A returner who had deleted the group could not open its handed files

**Fixed.** I320. Loss. Found by an outside test of changes of shift.

## How it showed

It was shown the quote, and the file was `unknown_file` for good, though every member held it.

## Cause

A file whose own message is here was catalogued under a handover only if its blob was marked as deleted. That mark goes with the group's erasure, and a file that was never fetched has none. So it stayed hidden with its message.

## Fix

It is catalogued whenever its message is of an earlier seat, in a group that the user has once deleted.

## Cost

None.

## Tests

The cases `heirs/returner_opens_a_handed_file_after_an_erasure` and `heirs/returner_fetches_a_handed_file_that_it_never_had`.
