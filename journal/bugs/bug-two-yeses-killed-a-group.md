# Two yeses after a split left a group dead

**Fixed.** K86. Put out. Found by a review of the tests that had been changed.

## How it showed

Two sides had removed each other without cause. Each said yes to the other side, everyone was out, and nobody could add anyone.

## Cause

A `Tap` counts where nobody stands, but was offered only to guests whose joins had been overturned.

## Fix

`Ledger::crossed_out` puts on the waiting list, where nobody stands, those whose removals are all ordinary, by others, and crossed by their authors' own. The app's banner and the command line then offer them, singly. Someone who had left, or was removed before the split, is neither listed nor asked.

## Cost

One tap for each member. Someone whom one side removed in earnest, during the split and without cause, is asked too. The others' messages wait until they have said that they know that person.

## Tests

`cures::two_sides_that_have_removed_each_other_become_one_group_again`, `cures::a_group_where_nobody_stands_is_offered_only_to_those_whom_the_split_put_out`.
