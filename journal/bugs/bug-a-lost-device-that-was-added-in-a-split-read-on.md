# A lost device that was added in a split read its reporter's messages

**Fixed.** N3. Security. Found by an outside test of the core with admins, organisations and mail.

## How it showed

A user reported a device lost while the other side of a split added it to a second group. After the heal it read what they wrote there.

## Cause

A report looked at each group once. Later seats were asked about only after a lost disk.

## Fix

`reported::ask` runs whenever the ledger has changed, before anything is sealed.

## Cost

A tap, also when another member adds a device that has been found. Someone who is no admin is still not asked in a group that they have once deleted.

## Tests

`second_disks::someone_who_is_reported_lost_is_asked_about_where_they_were_added_in_a_split`, and the case `readers/lost_device_added_in_a_split_reads_on`.
