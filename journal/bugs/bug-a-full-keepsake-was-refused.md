# Trustees refused a keepsake that had been abridged

**Fixed.** S9. Loss. Found by an outside test of the core under stress.

## How it showed

A user in 650 groups blocked someone and lost the disk. The block was gone.

## Cause

Each copy also names its trustee, and the trustee's bound left out those 32 bytes.

## Fix

It counts them.

## Cost

None.

## Tests

`keepsakes::a_keepsake_that_has_had_to_be_abridged_still_comes_back`.
