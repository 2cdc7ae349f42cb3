# One row that won't decode stops the whole node

**Open.** K78. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

It takes a bug to write one. Restore the identity into an empty folder.

## Likely cause

A failed decoding fails the store, and no group can be set aside alone.

## Test

None.
