# A block made a wiped node leave a group

**Open.** Loss. I1004. Found by an outside test.

## How it showed

Sam blocked the colleague who had once added him. After a lost disk his node left that group unasked, and hid its messages.

## Cause

The backup had the block, and not the seat that was his. A group that only the blocked person had was not even fetched.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. The backup has each seat that is the user's, and such a group is fetched from anyone. A recalled block gives up only a seat that names the new card. [The design](../consent.md) has the whole.

## Cost

A blocked person's invitation to the old card is hidden, and not declined, until the user repeats the block.

## Test

`consent::a_block_that_comes_back_leaves_no_group_that_was_shared`. The case `consent/block_leaves_a_shared_group_after_a_lost_disk`.
