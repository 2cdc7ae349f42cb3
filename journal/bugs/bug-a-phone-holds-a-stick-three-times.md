# A browser's node holds a file of mail three times over

**Open.** Lateness. I973. Found by an outside test of the clients.

## How it showed

Loading 200 MB took 545 MB more of memory, and 500 MB took 1.4 GB.

## Cause

The worker reads the whole blob, `request` copies it, and the unpacker does again.

## Fix

None was tried. The body has to be streamed into the program.

## Test

The case `mail/phone_holds_a_file_of_mail_three_times`, which is expected to fail.
