# A deleted group's markers and files came back

**Fixed.** C20. Wrong answer. Found by an outside test of the clients.

## How it showed

After a new invitation the map and `file/bytes` gave what had been deleted.

## Cause

Neither looked at the deletion.

## Fix

A deletion erases the map's rows. In a group that was once deleted, a file is given only if the log gives its message, which costs a search. A file that a handover quotes is still given.

## Test

`second_thoughts::a_new_invitation_does_not_bring_back_the_markers_and_files_of_a_deleted_group`
