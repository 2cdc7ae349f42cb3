# A member signed merges without end

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

In 1 of 2,500 seeds of `churn`, the disks grew by a thousand rows in 30 s in which nobody did anything.

## Cause

A member signs a merge if its word would let a later joiner pass the ledger on. Its word as a peer is applied in stages, and a merge counts whole or not at all. So the merge might not help, and the next was signed at once. Two members could also answer each other's merges.

## Fix

No merge is signed if all that lies beyond the member's own updates is merges and summaries. So there are no more of them than real updates for each member.

## Cost

None.

## Tests

`out::a_member_does_not_sign_merges_without_end`, which is that seed cut down. It fails with the rule taken out. `churn` checks every run for it.

## Attempts to break it

A second reader read it, and ran new seeds of `churn`. None writes without end.
