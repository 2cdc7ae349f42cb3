# After a split members can differ on the brief and on an order

**Fixed.** S6. Wrong answer. Found by an outside test of the core under stress.

## How it showed

That takes one side removing someone who has changed them on the other. Have a member say both again.

## Cause

A message is marked on arrival, and those who had it before the removal never judge it again.

## Fix

Unless the removal was for cause, [a member's word](../present.md#what-was-written-just-before-going) that a message came in time takes the mark off.

## Cost

What someone who was removed without cause writes to a member who has not heard is now unmarked for all, and not for that member alone.

## Test

`present::what_a_member_changed_on_one_side_counts_on_the_other_which_has_removed_it`, and the case `seats/split_leaves_two_briefs`.

## What failed

The same for a run that the remover had not seen. No node can tell that from `marks::a_thief_who_has_started_as_often_is_marked_all_the_same`, so it was taken back.

## The rest

[A member who had it judges it again](../present.md#what-was-written-just-before-going), by the removal's date. That tells the two tests apart, and neither has changed.
`present::what_a_member_changed_after_a_restart_counts_on_the_side_that_has_removed_it` was the known issue, and the swarm no longer leaves out seed 55.
