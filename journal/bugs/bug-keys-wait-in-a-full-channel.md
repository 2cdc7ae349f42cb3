# After a heal the nodes fill the channel with their own talk, and keys wait in it

**Partly fixed.** Lateness. Found by the review of cd740aa.

## How it showed

One small seed of the swarm in 55 agreed late. With a hundred times the capacity, 118 of 120 such seeds passed.

## Cause

The frames that agreement needs are about 2 kB a node, and a node sent 42 kB in those ten seconds: hellos, retries and backlog. Agreement takes several fetches and often a commit, one after another,
and each takes 1.5 to 3 s once the channel is full. No seed was found that the link itself excuses.

## What was tried

Kept:

- Requests for keys and their answers have a class above all others, with 3 kB a second that needs no window or budget.
- While any group is unsettled and the network is strained, backlog, surveys and hellos that say nothing of keys wait: for 15 s in a row at most, and in the long run for a third of the time.
- Copies of beaten commits are withdrawn, and under strain keys go down a narrower tree.

Together those took the late seeds from 56 to 25 of 3,000 that were not tuned on. Some forty other changes were switched on and off at random over 3,500 runs, and few were more than noise. These gained nothing: asking a second lead after 1.5 s,
shorter or longer turns to commit, sending each fetch twice, a cheaper opening for keys, and believing a hello that came before the ledger. Holding hellos and commits to a fixed pace made it far worse.
With all fixes so far, 8 of 800 seeds from 661000000 on were late. What is left probably needs fewer steps in a row, and fewer hellos.

## Cost

Messages wait longer after a heal: in `scenarios/harsh.toml`, seed 94, the slowest hundredth took 15.9 s and not 4.3, with 9% more air.

## Tests

Still open: `known_issue_the_promises_hold_for_three_hundred_small_seeds_of_the_swarm_and_twelve_larger_ones`. Any change gives a seed another run, so the gain shows only in the swarm's rate, and no single test holds it.
`keys_first::tests::two_nodes_that_stay_unsettled_pause_together_however_they_are_timed` holds the bound.

## Attempts to break it

A second reader saw that the first version paused for only a fifth of the time. A backlog needs both of its ends to pause, so two nodes that stayed unsettled, out of step, would never have exchanged one. That was not seen in a run. The bound of a third came of it.
