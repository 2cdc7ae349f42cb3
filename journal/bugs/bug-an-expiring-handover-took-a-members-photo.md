# An expiring handover took the photo off a member's own corrected message

**Fixed.** I329. Loss. Found by an outside test of changes of shift.

## How it showed

The member had the photo and the correction of its caption, both for good. Once a handover that named that member too had expired, the correction had no file.

## Cause

The quote, with its enclosed file, had become [the bearer](bug-a-file-that-was-replaced-came-back.md), and a bearer that has gone hides the earlier ones.

## Fix

A quote is no bearer for a reader who has the correction and its file from the author.

## Cost

None.

## Tests

The case `heirs/expired_handover_takes_a_members_photo`.
