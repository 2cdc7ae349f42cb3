# A restored node does not wait for a witness of whom nobody in reach has heard

**No fix is possible.** Security. Found by the review of cd740aa.

## How it showed

After its backup a node invited someone and removed someone else, with only the joiner in reach. Restored, and with the joiner away, it sealed for the removed member.

## Cause

Its disk and all that it can reach are just as they would be if nothing had happened after the backup. There it has to send.

## What was tried

It waits for everyone whom any ledger in reach names, which narrows it to this. Asking the user after every restore, though all have answered, would tell the node nothing more.

## Cost

None.

## Tests

`witnesses::known_issue_a_witness_of_whom_nobody_in_reach_has_heard_is_waited_for`. The verdict counts such messages in `excused`.

## Attempts to break it

A second reader agrees, by reading only.

A third looked, also by reading, for somewhere else to keep the removal. The identity file is backed up with the folder, or is on paper. And to call a removal applied only once an older member holds it would not help, since the backup may be older than them all.

## One question after each known restore

That was built as a trial, for K28 and K30: `Doubt::end` made a question of every member. 88 of the 152 tests of lost disks that were run then failed, as most demand a send with no tap once all have answered.
It can't be narrowed to pass them, since their nodes meet just what this one does. To replace them would make every restored bot and box wait for a person, so it was taken out.
