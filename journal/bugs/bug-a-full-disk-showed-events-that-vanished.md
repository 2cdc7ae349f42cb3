# A full disk showed events that a power cut took back

**Fixed.** W9. Loss. Found by an outside test of the operator's tools and the disk.

## How it showed

A sync failed for want of room. The node, read-only, gave its events. After a power cut the client's cursor got 409. Once the index was ahead too, and was deleted with a draft. Another time a draft went with an index that failing syncs had damaged.

## Cause

The view synced the journal again, which passes over pages whose sync has failed. And an index that was given up took its drafts along.

## Fix

`View::reopen` shows only the records that the tally counts. That is exact within one process. After a new start it may be behind, so a node that is started on the full disk, with no reboot between, still shows that record.

The drafts that can be read are carried into the new index. They are in memory until that is made.

## Cost

None.

## Tests

`views::a_record_that_was_not_counted_is_shown_only_after_a_new_start`, `an_index_that_is_given_up_keeps_its_drafts`, and the case `losses/full_sync_shows_events_that_vanish`.
