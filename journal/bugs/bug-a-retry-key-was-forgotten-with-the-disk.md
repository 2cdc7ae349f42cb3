# After a lost disk, a retry key took another text and refused its own

**Fixed.** Wrong answer. Found by a tester of the core, and by one of the clients.

## How it showed

A wiped or restored node had its saved message back. It sent another text under the same key, and then refused the true retry. If it had been removed, the retry got `not_a_member`, as if it had never gone out.
Asked about that message, it said that it had sent none such.

## Cause

A message that came back left no row for its key and no state, and the seat was checked before anything looked for it.

## Fix

Its key is noted, and a retry is recognised first. Asked about such a message, the node says `sent`. Only a retry has it seek holders again.

## Cost

One row for each message with a retry key that comes back.

## Tests

`outbox::after_a_lost_disk_a_retry_key_fits_no_other_text_and_a_retry_needs_no_seat`

## Attempts to break it

A tester ran the first case again on real processes, after a wipe and after a restore. Both times another text was refused, and the true retry was taken, also after a removal.
In one more run a removed node's retry ended `saved`, was shown to nobody twice, and did not keep the group from being erased.
