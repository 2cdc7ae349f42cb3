# One bad page or bit on a phone undid writes in silence, stopped it for good, or destroyed its identity

**Partly fixed.** P3. Loss. Found by an outside test of the phones.

## How it showed

With the app closed: a bad page in the store's log undid a confirmed message and a removal, and the removed member read on. A changed bit in the schema stopped every start.
A bad first page lost the whole store without a word. A changed bit in the log beside the identity had a new secret written over it.

## Cause

SQLite takes a bad frame for its log's end, and a changed name for another name. A missing store or secret was made anew. The secret was only ever in a log.

## Fix

A count of syncs is kept in a file of its own. A store that is behind it is announced, and gets a new mark, so the node doubts itself as a restored one does. So is a store announced that has vanished.
One that lacks a column is damaged. The identity's log is emptied at each write and start, and no secret is made while there is a store.

A phone's log has one copy, so what follows the bad page is still lost, unless members have it. The identity has one copy too, and a bit that changes in it still ends it.

## Cost

One more page is written after each sync, and is not waited for.

## Tests

`web/tests/own-damage.test.js`.
