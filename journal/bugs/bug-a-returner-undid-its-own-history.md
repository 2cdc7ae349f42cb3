# Someone who was added again undid their own saved work

**Partly fixed:** see [what is open](open.md). I77. Wrong answer. Found by an outside test of fixes.

## How it showed

A later joiner removed someone without cause, the old shift left, and the last old member lost its disk. That member marked all that the removed person had written. Added again, that person undid their own saved hazard and cancellation. This last step was a regression of [the fix of S11](bug-a-late-word-counts-for-its-sender-alone.md).

## Cause

A returner took any member's copy without `is_in_time` as proof that the message was late. A wiped member may only lack a witness.

## Fix

It undoes its own message only if one of that message's readers removed it without having seen it. No frame changes.
The cost, by reasoning only: a late word still counts for its sender alone if the sender had not heard of the remover's join.

## What is left

The wiped member marks that history, as it did before the regression: `Word::Impossible` needs a removal that had seen the message.
And the sender still undoes what a cut-off older remover had missed, once all who had it in time have left or been wiped. Release 0.2.0 left that counting for its sender alone.

**Tried: a leaver's word.** While a node was in doubt, and no other reader stood, it took `is_in_time` from a reader who had left in knowledge of the removal, and waited for such a one as for a member. Both tests still failed with the leavers in reach, and why was not traced. It was taken out, since to widen it lets two former members give a group a brief.

**With the leavers gone, no rule gets both right.** The wiped member then has the removal, which has not seen the message, and the sender's copy. It has just those if the message was written after the removal, which must be marked.
The sender can't tell either: members give receipts for marked messages too, so `saved` does not show that it was in time. To keep whatever was saved would bring S11 back, and set its map apart from every member's.

## Tests

The case `seats/returner_undoes_its_own_history`. What is left: `seats/wiped_member_marks_a_returners_history`, and `present::known_issue_a_returners_saved_work_counts_although_all_who_had_it_have_left_or_been_wiped`.

## Since then

What was left is fixed by [cuts](../cuts.md). The witnesses' word is in the ledger before they go. `present::a_returners_saved_work_counts_although_all_who_had_it_have_left_or_been_wiped`.

Among over 37 a leaver did not sign first, since hundreds who leave together would all sign for each other. A leave now [speaks for its own messages](../cuts.md#a-leave-is-bound-to-its-messages), so a leaver signs whenever it owes anything else. `cuts::the_witnesses_of_a_large_group_extend_a_cut_before_they_leave`.
Witnesses who are all removed or wiped before their turns are [a limit](../../docs/limits.md).
