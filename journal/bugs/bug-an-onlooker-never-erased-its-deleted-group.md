# An onlooker who held a handover's files never erased its deleted group

**Fixed.** I400. Hang. Found by an outside test of fixes.

## How it showed

A member who had been made to hold the ciphertext of quoted files left and deleted the group. It stayed hidden on that disk, though four members had room.

## Cause

[The fix of I100](bug-a-saved-handover-does-not-save-its-files.md). A copy goes once three others keep it. Only the sharer sent `KeepQuoted`, so the other onlookers answered `Unknown`.

## Fix

A holder who can't read a file, and has deleted the group, sends `KeepQuoted` to those who answer so. It counts from any reader of that handover who is a member, or out without cause.
To let the copy go with fewer keepers was weighed: it is one of the three that *saved* stands for.

## Cost

Nobody can check that word. Others than the sharer get half of its 16 turns, name no more files than the handover has quotes, and fill no other sender's share.
The copy is still kept if its holder was removed for cause, or if the group has a handover that expires sooner than the file, since then only recipients count as keepers. That is from reading.

## Tests

The case `copies/onlooker_never_erases_its_group`.
