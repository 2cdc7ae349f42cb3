# Backups failed when they were needed

**Fixed.** O7, O8, O9, O10, O11, O12, O14, F15. Wrong answer. Found by an outside test of the operator's tools, and one of files as people save them.

| | showed as | cause | fix |
|---|---|---|---|
| O7 | A backup to an absent stick succeeded | Every write made its parents | Only a data folder has its parents made. A backup is read back, and says if it is on the identity's disk |
| O8 | It was locked with the device's key file | One file served to open and to lock | The configured file only opens. Any file that locks is named |
| O9, F15 | A flipped bit in the second line, a byte order mark or a wrapped line made it useless | It was read as strict UTF-8, by words | One parser takes the secret by its length |
| O10 | The advice for a damaged identity left the store behind | `restore` refused any file that was there | A backup that opens the store moves a useless file aside |
| O11 | A fresh backup had no cards | They were written every 10 s | They are written at a stop too, and `backup` asks a running node |
| O12 | A restored officer in no group lost the office | A kept profile went only to a node with no organisation | It also goes to one that leaves another certificate, and `Own::recall` decides. That alone failed: a new certificate now also goes to the contacts at once |
| O14 | A damaged token was used | Only an empty one was replaced | So is any that is not whole |
| F15 | Cards with a byte order mark were refused, and GPX had longitude 180 | | The mark is read, a bad line is named, and GPX has -180 |

**Cost.** A stop waits up to a second for the cards. A script that relied on the configured file needs `--new-passphrase-file`.

**Tests.** Those in `backups`, and `profiles::an_old_disk_in_no_group_gets_back_its_office`.

## What the fix broke

Found by an outside test that compared the tools with those of 0.2.0. A backup waited a minute for a paused node's papers. After five seconds it now takes the file's. The case is `tools/backup_of_paused_node`.
