# A saved handover does not save the files that it quotes

**Fixed.** I100. Loss. Found by a developer, beside [I5](bug-a-deletion-left-a-handed-file-on-one-disk.md).

## How it shows

A founder puts a file in a new group, adds three, and hands it to one who is off. The handover is saved, the founder's disk is lost, and the file with it. Its own message was only ever called *sent*.

## Cause

A handover's receipts cover its own file, which has the texts. A quoted file is held only by its own readers and the recipients, and no other member knows of it.

## Fix

A receipt for a handover counts only once two other members have filed each quoted file (`quoted`). The sharer opens its own handover to learn which those are, and asks their keepers, then the recipients, and then any member of the handover's epoch.
The last are told the file's label by `KeepQuoted`, and hold its ciphertext as [after an expiry](bug-a-quoted-file-expired-before-its-handover.md). So the rule for copies covers it unchanged.

Two other ways were weighed. Merely to withhold the word would leave a handover to one person unsaved for good. To name the files in the message would take 100 bytes each of its 12 KB, and change its ID with each retry that found other members.

## Cost

Four frames for each quoted file, before the word. A member who holds one learns its sender and its size. Nobody can check a sharer's word, so a node takes 16 unfetched files from each, and none that would fill another's share.
A quoted file that the sharer neither has nor is getting is as safe as its own message, since one that is lost would keep the texts unsaved for good. So are those of a handover of 0.2.0, which its sharer can't open.
At first a holder who can't read the file was not replaced if its disk was lost. [Audits now ask any member](../keeping.md).

## Tests

`shifts::a_saved_handover_has_the_files_of_messages_that_were_never_saved` was the known issue, and now loses two disks. The two after it have a full member, a restart and deletions. The small days of `shift_swarm` and the outside profile `founder` draw it. `shifts::a_handed_file_gets_new_keepers_who_cannot_read_it` loses three holders in turn.
