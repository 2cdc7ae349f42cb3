# A newcomer trusts a removed member's puppet that withholds the past

**Open.** K34. Security. Found by a reading of the documents, the tests and the journal.

## How it shows

Look over the members before you write.

## Likely cause

A node believes whoever gives it its first ledger, until it hears a member who knows more.

## Test

`summaries::known_issue_a_puppet_that_calls_itself_founded_and_withholds_the_past_is_doubted`.
