# An identity stayed unlocked in a kit, and behind a link

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

A kit's folder that was started with `--passphrase-file` ran unlocked, and nothing said so. Where `identity` was a symbolic link, `identity lock` said "is locked", and left the real file plain.

## Cause

The passphrase was ignored for a file that was plain. And the new file was renamed over the link.

## Fix

A start with a passphrase file locks a plain identity, and logs that. The file is written where the link leads.

## Cost

Such a node needs its passphrase from then on, and does not start if it can't lock the file. To run unlocked, give no passphrase file.

## Tests

`a_start_with_a_passphrase_file_locks_a_plain_identity` and `locking_an_identity_that_is_a_link_locks_the_file_behind_it`.

## Attempts to break it

A tester tried a plain file, a link, a file that is read only, a bad passphrase file and a running node. It held.
