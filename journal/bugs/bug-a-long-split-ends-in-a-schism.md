# Two sides that have removed each other stay two groups

**No fix is possible.** Hang. Found by the review of cd740aa.

## How it showed

At 40 updates an hour, with half of the nodes on each side, a split of four hours ended so in 73% of groups of 5, 6% of groups of 20, and none of 10 groups of 100. One of an hour did in 13% of groups of 5. Both sides say `schism`.

## Cause

Each side has removed everyone whose word could bring the other's updates in.

## What was tried

Say that A and B have removed each other. To agree, one must yield or both must go out, by a rule on the bytes that they see. Say that the rule has A give up its seat. Now let B be stolen, and rightly removed by A.
The thief signs the same removal, A sees the same bytes, and A and all its later guests are out.

A rule that lets one ledger win whole, by its length or its hash, is no better: a thief can sign updates until its own wins. Clocks are the thief's to set. Only a count of people, which is a vote, or an outside authority tells the two runs apart.
[An organisation](../organisation.md) is such an authority for a stolen device, but not for two honest sides.

## Cost

None.

## Tests

`camps::known_issue_two_sides_that_have_removed_each_other_become_one_group_again`.

## Attempts to break it

A second reader tried the rules above against the argument, and found none that gets round it.
