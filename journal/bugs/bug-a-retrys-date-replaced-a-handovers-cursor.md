# A retry's date replaced a handover's cursor

**Fixed.** Wrong answer. Found by reading, and shown on real nodes. 0.3.0 has it.

## How it showed

In a group with expiry, a handover was retried after a restore, before its first try was back. Its remainder then gave 409 `unknown_cursor` for good, so a message that came after the listing was never offered.

## Cause

The retry's date and the cursor of the listing had one row, and the date was written last. No message or date was lost.

## Fix

The cursor has a row of its own. The old row is still read. What is no cursor of this disk is ignored, and the remainder then begins at the handover, as it does after a wipe (I28).

## Test

The case `restores/retried_handovers_remainder_is_wrong`.
