# A false site outlasts its author's removal

**Open.** K81. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

Each message then crosses a thin link once for each reader. Start the nodes with `--site`, or make a new group.

## Likely cause

Nothing checks a site once it is on the map.

## Test

`maps::known_issue_a_false_site_is_undone_by_a_check`.
