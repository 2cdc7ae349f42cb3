# Someone who was removed without cause can put members out

**Open.** K37. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

A tampered device does so through a newcomer or a former member. Remove with `--for-cause` whomever you don't trust.

## Likely cause

A later joiner may vouch for what someone did after an ordinary removal, since the other side of an honest split looks the same.

## Test

`ledger::known_issue_someone_removed_without_cause_puts_nobody_out_through_a_later_joiner`.
