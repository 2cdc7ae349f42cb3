# A disk that lost one record of the journal cost the whole store

**Fixed.** Loss. Found by a developer.

## How it showed

A disk that lies about its syncs can keep the tally, or a later record, and lose an earlier one in a power cut. The node then started empty, without even the messages of days before that were on no other disk.

## Cause

A lost record was treated like any other damage, though all that came before it was sound.

## Fix

The store goes back to just before the first lost record, which is a state that it once had, and is read in full. It gets a new mark, so the node takes it for a backup, and hears every member before it sends.
The journal is copied to `damaged-journal-N`, and the API, `status` and the app tell of it until that is deleted.

## Cost

The API's `set_aside` has a new field. A store whose database is damaged, or whose journal's file is missing, is still set aside whole.

## Tests

`disks::a_node_whose_disk_lied_about_its_last_syncs_keeps_the_rest_and_doubts_itself` has a real node, and `damage::a_disk_that_lies_about_a_sync_costs_only_the_writes_from_there_on` loses each record in turn.

## Attempts to break it

A second reader found that each opening which failed afterwards, as on a full disk, left another copy of the journal. The folder is now named by the store's mark (`damage::an_opening_that_keeps_failing_sets_a_journal_aside_only_once`).
By reading only: the new mark is written with the state that it belongs to, so no stop in between leaves a node that has gone back and does not know it. Records go to a new file, and messages to a new run, so no nonce is used again.
A tester cut off the end of a real node's journal, and killed its opening or gave it a full disk, twice over, at each of its steps. In all 79 runs the node kept what came before, doubted itself, refused the old cursor, and set one journal aside.
