# A refused handover had been sent in part

**Fixed.** I403. Wrong answer. Found by an outside test of fixes.

## How it showed

Near the cap on files, a handover with two times to keep was answered with `files_full`. Its short-lived part had gone, and went again with each try.

## Cause

Messages with different times to keep are handed over apart, and each part was checked only as it was sent.

## Fix

Room is checked for all parts together before the first: for their files, and among the unsaved messages. The other refusals meet the first part as they would a later one.

## Cost

The sum is reckoned a little high. A write that fails between two parts, on a disk that had 32 MB to spare, still leaves the first sent. A retry key then sends only the rest.

## Tests

The case `heirs/refused_handover_is_sent_in_part`. None has a full outbox.
