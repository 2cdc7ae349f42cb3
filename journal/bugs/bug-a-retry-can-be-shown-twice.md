# A retry can be shown twice

**Open.** K59. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

That takes a lost disk, going on without its holders, and a retry a day later or among 50 in a second. A draft that is sent again can be too.

## Likely cause

Readers remember the IDs that may be repeated only for a day, and only so many.

## Test

`outbox::known_issue_a_retry_after_a_day_is_shown_once_although_its_holders_were_passed_over`.
