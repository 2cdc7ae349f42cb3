# A schism can go unreported for minutes

**Partly fixed.** K50. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it shows

On a host short of cores, members said so 9 to 167 s after the heal. That was `schism` on seed 6251 of [the check of the promises](../../outside/promises/README.md).

## Likely cause

A guess: a schism is reported only once a rival's ledger has been judged, and all rivals share one ration of work.

## What is fixed

In 3 of 80 simulated splits some members had not said so after 30 s, although they named people as being with the other side. `Presence::standing` went only by rivals, who must say hello twice as members. It now goes by the parted too.
The test is `schisms::every_member_says_in_the_end_that_the_group_is_two`.

## What failed

A rival of 3 s was taken for opposed while the ration of work was spent. After 3,000 steps the one late member was as late as before, so that was taken out. Real processes were not tried.

## What is left

`schisms::known_issue_every_member_says_within_ten_seconds_that_the_group_is_two`.
