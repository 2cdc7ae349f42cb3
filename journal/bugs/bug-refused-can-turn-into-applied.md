# "Refused" can turn into "applied"

**Open.** K64. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

A starter who is out says the first after 4 s of silence. An update that only later joiners hold can also be dropped after 3 s.

## Likely cause

A node that is out can't tell silence from refusal.

## Test

`out::known_issue_a_leave_that_is_called_refused_is_not_applied_later`.
