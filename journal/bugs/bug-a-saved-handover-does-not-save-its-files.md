# A saved handover does not save the files that it quotes

**Open.** I100. Loss. Found by a developer, beside [I5](bug-a-deletion-left-a-handed-file-on-one-disk.md).

## How it shows

A founder puts a file in a new group, adds three, and hands it to one who is off. The handover is saved, the founder's disk is lost, and the file with it. Its own message was only ever called *sent*.

## Cause

A handover's receipts cover its own file, which has the texts. A quoted file is held only by its own readers and the recipients, and no other member knows of it.

## What might mend it

No fix was tried. The handover could name the files that have under three readers left, so that any member holds their ciphertext as [after an expiry](bug-a-quoted-file-expired-before-its-handover.md), and be saved only once those are.
Merely to withhold the word would leave a handover to one person unsaved for good.

## Test

`shifts::known_issue_a_saved_handover_has_the_file_of_a_message_that_was_never_saved`.
