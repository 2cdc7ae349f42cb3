# One bad page or bit on a phone undid writes in silence, stopped it for good, or destroyed its identity

**Partly fixed.** K9, P3. Loss. Found by an outside test of the phones.

## How it showed

With the app closed: a bad page in the store's log undid a confirmed message and a removal, and the removed member read on. A changed bit in the schema stopped every start.
A bad first page lost the whole store without a word. A changed bit in the log beside the identity had a new secret written over it.

## Cause

SQLite takes a bad frame for its log's end, and a changed name for another name. A missing store or secret was made anew. The secret was only ever in a log.

## Fix

A count of syncs is kept in a file of its own. A store that is behind it is announced, and gets a new mark, so the node doubts itself as a restored one does. So is a store announced that has vanished.
One that lacks a column is damaged. The identity's log is emptied at each write and start, and no secret is made while there is a store.

A phone's log has one copy. So it is moved into the database and emptied before a command is answered, and then holds only what members can give again.
A bad page in the database itself still sets the store aside, as on any device.

Each block of rows and each long value has a checksum, which every read checks (K9). To check the whole store at each start would have needed no new table, but a phone starts many times a day.
A changed bit in SQLite's own index of blocks can still hide rows until that block is read. The secret is in a second file too, with a checksum, and either copy mends the other.
Nothing inside the browser's storage can outlast its eviction, so the user makes [a backup](../phone-backups.md).

## Cost

One more page is written after each sync, and is not waited for. A command writes its pages twice before it is answered, which was not timed. Each block that is read or written is hashed.

## Tests

`web/tests/own-damage.test.js`, and `plain::a_changed_byte_in_a_short_or_a_long_value_is_never_read_as_true`. The last two of that file are expected to fail: a bad first page takes a message that only the phone had, and erased storage takes its identity.
