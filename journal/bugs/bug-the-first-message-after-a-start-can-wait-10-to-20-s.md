# The first message after a start can wait 10 to 20 s

**Open.** K100. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

That is with a subnet cut off, behind a long backlog, or with a stranger at a dead member's address. A removed member can cause it too, which is all that the test shows, and a tampered member can make it minutes.

## Likely cause

A node listens for missed removals before it writes. The 20 s behind a backlog are not traced.

## Test

`stalling::known_issue_a_removed_members_pages_hold_up_a_start_for_under_ten_seconds`.
