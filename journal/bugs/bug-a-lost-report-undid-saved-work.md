# A report of a loss undid the owner's saved work

**Partly fixed.** I76. Wrong answer. Found by an outside test of fixes.

## How it showed

A cut-off member reported a phone lost. All that its owner had saved since the split was undone: a hazard left the map, and an old brief and a cancelled order came back. It was a regression of [the rule for last words](../present.md#what-was-written-just-before-going).

## Cause

A member's removal for cause was dated at that member's own join.

## Fix

That is taken out. A removal is dated at its signing, unless an officer states the time of the loss.
The cost: what a thief writes to a member before a member's report counts for all, as it does without a split. No node can tell it from the owner's.

**Still open.** A remover's slow clock dates it too early by that much. No fix was built. By reasoning only: a margin lets a thief through for as long, which `marks::a_thief_who_has_started_as_often_is_marked_all_the_same` forbids. Without dates [members differ for good](bug-after-a-split-members-can-differ-on-the-brief-and-on-an-order.md) even with right clocks, which is worse.

## Tests

The case `losses/lost_report_undoes_saved_work`. What is left: `seats/slow_removers_clock_undoes_saved_work`.
