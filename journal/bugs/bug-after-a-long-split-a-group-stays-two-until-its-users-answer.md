# After a long split a group stays two until its users answer

**Open.** K73. Hang. Found by a reading of the documents, the tests and the journal.

## How it shows

That was 28% of simulated splits of one hour and 5% of four, and messages wait for each user's own answer.

## Likely cause

Once all who knew both sides are out, the other side looks like a thief's private ledger.

## Test

`camps::known_issue_a_long_split_heals_unasked_when_everyone_who_knew_both_sides_is_out`.
