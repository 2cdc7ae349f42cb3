# One failed read threw away a sound store

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

One read of `rows.db` gave EIO, as from an SD card that hiccups, and no byte had changed. The node set its store aside and started empty. Messages that it had answered with 200 were gone.
The same error in the app's index had that built again, without its drafts.

## Cause

SQLite reports some failed reads as corruption, and SQLCipher others. The store believed them, and so did the next start, by a note.

## Fix

A word of corruption counts only if the thread's `errno` tells of no failed read, and only if it is met twice. A note now only has the next start verify everything.
The file must also be read through without an error.
The index is held to the same before it is built again.

## Cost

A sector that stays unreadable is no longer healed by starting empty. The node says "check the disk" until someone moves `store/` away.

## Tests

`disks::one_failed_read_does_not_cost_a_sound_store` is the case that showed it: the inbox had 0 of 300 messages, and now has all.
`disks::a_disk_whose_reads_keep_failing_now_and_then_costs_no_sound_store` and `disks::a_failed_read_of_the_apps_index_does_not_cost_a_draft` fail without the look at `errno`.

## Attempts to break it

The first fix only asked for damage to be met twice, in files that could be read through. A second reader broke that with a disk that fails every third read, and found the index.
Another broke the look at `errno`, which knew seven errors. With any other, such as the `ENOTCONN` of a mount that has gone, 6 of 9 starts on a sound copy set it aside.
Now every error counts but eight harmless ones, and `errno` is cleared before each read, so that a socket's error hides no damage (`damage::damage_to_any_page_…` fails without that).
A third showed that those eight were a hole. With `EPERM`, which a virus scanner may give, one failed read cost the index its drafts, and failing reads had a sound copy set aside.
Hence the reading through, and the index's second try. Both tests now have `EPERM` and `EAGAIN` too. By reading, a failed read also let an index skip its verifying, which is mended and has no test.
