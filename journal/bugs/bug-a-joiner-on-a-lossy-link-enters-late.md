# On a very lossy link, a joiner entered its epoch seconds after all the others

**Open.** Lateness. Found by the check of the promises.

## How it showed

In [the check of the promises](../promise-checks.md#8fe3c99), the profile `harsh` broke promise 7 on seed 401, at 25% loss and round trips of 0.2 to 0.4 s. Node 1 was invited to a group of four during a split, and heard of it at the heal.
The epoch of its join had lost by then, and another member committed the join again 3.6 s later. All four were in that epoch 4.9 s after the heal, and the joiner only after 11.5 s. Nothing was lost.

## Cause

Not known. The record shows that the joiner took in nothing of that group for ten seconds, though it did of another. No channel was full, so it is not [the wait of keys behind other talk](bug-keys-wait-in-a-full-channel.md).

## What was tried

Two simulated likenesses, with joins during a split at that loss and delay, one with a busy group of 40 beside it, were in time in all of 680 heals, and took 6.2 s at most.

One wait that would fit has been removed. While a member had been asked for keys and did not answer, the next was asked only after 4 s, and a third 8 s later. Now the next is asked as soon as the first has missed two acks and said nothing,
unless there is congestion (`sync::asker::tests::keys_are_asked_of_one_who_answers_as_soon_as_the_first_has_missed_its_acks`). Whether that was the cause is not known.
The profile then held on seeds 24003 to 24005, in 7.8 to 9.2 s.

## Cost

Now and then keys are fetched twice.

## Tests

`python3 outside/promises/check.py --profile harsh --seed 401`. A seed does not fix the timing, and this was one run in five. It has no test of its own in CI yet.
The nearest is `known_issue_the_promises_hold_for_three_hundred_small_seeds_of_the_swarm_and_twelve_larger_ones`.

## Attempts to break it

A tester had 32 joins at 25% loss, on real processes, and none was late.
