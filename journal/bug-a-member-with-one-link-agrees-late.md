# A member who has just lost all links but one agrees late, even at 10% loss

**Open.** Lateness.

## How it showed

In [the check of the promises](promise-checks.md#7619206), the profile `single` broke promise 7 on all three seeds. It has 72 members at 10% loss, and in each of six rounds three of them keep only one link.
In one round of each run, one of those three was late: 14.2 s on seed 301, 11.7 s on 302, and 10.2 s on 303. The last two followed the heal of a split. Nothing was lost.

## Cause

Not traced. It may be what is left of [the waits along a chain](bug-each-hop-of-a-chain-waits.md). On cd740aa the profile broke in 4 runs of 4.

## What was tried

Nothing since the changes for chains.

## Cost

None.

## Tests

`python3 outside/promises/check.py --profile single --seed 301`, or 302 or 303. A seed does not fix the timing. It has no test of its own in CI yet: a simulated likeness, with three such members of 72 and a short split at 10% loss, was in time on all of 24 seeds.
The nearest is `ten_seconds::known_issue_a_tail_of_6_that_loses_a_quarter_of_all_datagrams_resolves_a_fork`.

## Attempts to break it

None yet.
