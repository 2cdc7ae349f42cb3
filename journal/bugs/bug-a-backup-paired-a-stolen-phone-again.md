# A backup that was put back let an unpaired phone in again

**Partly fixed.** Security. Found by a tester of the operator's tools, and by one of the clients.

## How it showed

A phone was paired, the folder was copied, and the phone was unpaired. Once the copy was put back the phone read new messages, wrote, and removed a member. An `api-token` that had been revoked came back in the same way.

## Cause

Only the store could tell that it was a copy. The two files beside it were believed.

## Fix

`phones.json` names the file that it was written to, by its inode and time of birth, and `api-token.origin` does so for the token. In any other file the pairings are dropped and the token is replaced, and the log says so. The certificate is kept.
Where files have no time of birth, the same happens if the store is a copy. A store that is merely lost costs no pairing.

An image of the whole disk has the very same files. As soon as a member gives it away the phones are unpaired, and the token is replaced at the next start. Until then both work.
For [an image that nothing gives away](bug-image-that-nothing-gives-away.md) no fix is possible: the node meets just what it would after a plain restart, where its phones must get in.

## Cost

After a restore, or a move to another disk, each phone is paired again and the app needs a new link. So it is after each mount of a file system that does not keep the numbers of its inodes.

## Tests

In `copies`: `a_backup_brings_back_no_phone_that_was_unpaired_and_no_token_that_was_revoked`, `an_image_that_a_member_gives_away_drops_its_phones_and_renews_its_token_at_the_next_start`,
and `known_issue_an_image_that_nothing_gives_away_brings_back_no_phone`. None runs on a file system without times of birth.

## Attempts to break it

A tester put a folder back by copying, by copying over the present one, from an archive and by moving, and put back `phones.json` alone. The unpaired phone stayed out each time.
It got in where the very same file came back: the original folder after a time on its copy, with no member to give it away, and a backup that held a hard link to that file.

## The user can say so

[`tidewater restored`](bug-image-that-nothing-gives-away.md#the-user-can-say-so) unpairs the phones and has the token replaced, whatever the files show.

## An attempt that was taken back

`daemon.rs` dropped the phones and the token whenever the store was a copy, also where files have a time of birth. That kept the phone out of a hard-linked backup.
But `disks::a_restored_folder_with_no_spare_file_starts_on_a_full_disk_and_keeps_its_new_token` then failed: the node did not start. The likely cause, not traced, is that a second token has to be written.
The next attempt should leave alone a token that this very start has made.

## Two more attempts

The same, with a token that this process has drawn left alone, passed the test of a full disk, and missed the bug. A backup by `cp -al` shares the database and lacks the later journal, so its store is set aside as damaged, and is no copy at all. To unpair after any damage would cut a pocket node off from its only screen.

What worked goes by the file itself. When one that names its origin is replaced and still has a link, it is dated 1970, and such a file passes for a copy. That covers the pairings, the token's note, the desk's key and the feed's. It costs the date of those files in the backup. What is left is the limit of an image.
Test: `copies::a_backup_of_hard_links_brings_back_no_phone_and_no_token`.
