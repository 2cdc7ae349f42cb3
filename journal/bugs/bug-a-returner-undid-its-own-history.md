# Someone who was added again undid their own saved work

**Partly fixed.** I77. Wrong answer. Found by an outside test of fixes.

## How it showed

A later joiner removed someone without cause, the old shift left, and the last old member lost its disk. That member marked all that the removed person had written. Added again, that person undid their own saved hazard and cancellation. This last step was a regression of [the fix of S11](bug-a-late-word-counts-for-its-sender-alone.md).

## Cause

A returner took any member's copy without `is_in_time` as proof that the message was late. A wiped member may only lack a witness.

## Fix

It undoes its own message only if one of that message's readers removed it without having seen it. No frame changes.
The cost, by reasoning only: a late word still counts for its sender alone if the sender had not heard of the remover's join.

**Still open.** The wiped member marks that history, as it did before the regression: `Word::Impossible` needs a removal that had seen the message. No fix was built. By reasoning only, the sender also still undoes what a cut-off older remover had missed, once all who had it in time have left or been wiped.

## Tests

The case `seats/returner_undoes_its_own_history`. What is left: `seats/wiped_member_marks_a_returners_history`.
