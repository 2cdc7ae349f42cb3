# One row that won't decode stops the whole node

**Open.** K78. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

It takes a bug to write one. Restore the identity into an empty folder.

## Likely cause

A failed decoding fails the store, and no group can be set aside alone.

## Test

`formats::known_issue_a_row_that_will_not_decode_stops_only_its_own_group` is expected to fail. No fix was tried: it needs [a way to undo one group's writes](../migrations.md).
