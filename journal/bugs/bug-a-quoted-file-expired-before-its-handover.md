# A quoted file was erased while its handover was kept

**Fixed.** I4. Loss. Found by an outside test of changes of shift.

## How it showed

A joiner was off for a while. Back, they read the quote, and no disk had its file.

## Cause

Only those whom a handover is for know its files. Every other holder erased a file with its own message.

## Fix

A holder notes which expiring handovers may quote a file, by their hours, as it does for a deletion. When the message expires, the file is held over under those (`holdovers`). So is one whose handover expires after it was passed on.
Its key, its name and its message's ID are erased on time.

## Cost

The ciphertext of all files of those hours takes room until the handover expires, quoted or not. A group with files and expiry reads its list of handovers each time that it settles.

## Tests

The case `copies/quoted_file_expires_before_its_handover`, and `shifts::a_quoted_file_is_kept_for_as_long_as_its_handover_and_no_longer`, with the sharer lost and the holders restarted.
