# The verdict called a true word untrue, when its starter was back in the group within the same sync

**Fixed.** Wrong answer, of the checker. Found by a developer, in random scenarios.

## How it showed

Swarm seed 820010423 broke `order/untrue_word`: "that epoch lacks the joiner".

## Cause

Node 8 invited node 13, and was then removed. While it was out it heard that a member would carry the join out, and said *applied*, with no epoch. It was invited again and entered an epoch that listed
node 13, all before its slow disk had synced. So the history has the word and the return at one time, and the verdict wanted the word to name an epoch.

## Fix

A word that names no epoch is judged by the group's epochs also if its starter had none until that very moment.

## Cost

None.

## Tests

The verdict's `order::a_starter_whose_word_and_return_are_in_one_sync_speaks_of_the_groups_epochs`, which also wants the word called untrue if the join is not carried out. The history that first showed it now passes.

## Attempts to break it

A second reader found nothing, by reading only.
