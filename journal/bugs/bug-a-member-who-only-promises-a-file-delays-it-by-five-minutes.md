# A member who only promises a file delays it by five minutes

**Open.** K107. Lateness. Found by a reading of the documents, the tests and the journal.

## How it shows

Remove it.

## Likely cause

An honest source behind a thin link says the same.

## Test

`files::known_issue_a_source_who_only_promises_a_file_delays_it_by_under_a_minute`.
