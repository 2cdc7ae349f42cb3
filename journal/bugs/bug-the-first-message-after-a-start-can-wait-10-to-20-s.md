# The first message after a start can wait 10 to 20 s

**Open.** K100. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That is with a subnet cut off, behind a long backlog, or with a stranger at a dead member's address. A hostile peer can make it minutes.

## Likely cause

A node listens for missed removals before it writes. The 20 s behind a backlog are not traced.

## Test

None.
