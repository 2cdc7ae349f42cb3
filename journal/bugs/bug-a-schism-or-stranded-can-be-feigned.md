# A schism or `stranded` can be feigned

**Open.** K65. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

Anyone with the group's ID and a tampered device can have a node report either. Ask a member in person before you leave.

## Likely cause

A real one looks the same.

## Test

`limits::known_issue_a_removed_member_cannot_raise_a_false_schism`.
