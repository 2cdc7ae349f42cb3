# A user who passes over the only witness writes to the removed member

**No fix is possible.** Security. Found by the review of cd740aa.

## How it showed

A restored node names a member who has not answered, and its user goes on without them. That member alone had the removal.

## Cause

A member who is cut off looks just like one who is dead. A node that never goes on would never send again beside a dead member.

## What was tried

No timer or failure detector passes anyone over, and the user is told what is risked. That is all that can be done.

## Cost

None.

## Tests

`witnesses::known_issue_a_user_who_passes_over_the_witness_gives_nothing_away`. The verdict counts such messages in `excused`.

## Attempts to break it

A second reader agrees, by reading only, as long as [nobody else holds the removal by then](bug-removal-outlived-a-witness-who-was-passed-over.md).
