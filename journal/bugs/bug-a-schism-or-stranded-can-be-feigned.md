# A schism or `stranded` can be feigned

**Open.** K65. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

A former member with a tampered device can have a node report either. Ask a member in person before you leave.

## Likely cause

A real one looks the same.

## Why it is left

This is by reasoning. Either report needs a ledger of this group from the peer, and so the founding, which [a stranger can no longer fetch](bug-a-stranger-could-fetch-the-ledger.md).

A former member who signs its remover's removal, on the ledger as it was, makes the very updates and hellos of an honest one who did so in a split. That is a real schism, which must be reported within ten seconds. No node can tell the two apart.

## Test

`limits::known_issue_a_removed_member_cannot_raise_a_false_schism`.
