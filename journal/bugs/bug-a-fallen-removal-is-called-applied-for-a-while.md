# A fallen removal is called applied for a while

**Open.** K51. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

A starter who comes back at a summary says so until the past has come. Look over the members after a heal.

## Likely cause

A summary does not say whose removal ended a seat.

## Test

`out::known_issue_a_fallen_removal_is_not_called_applied_before_the_past_has_come`.
