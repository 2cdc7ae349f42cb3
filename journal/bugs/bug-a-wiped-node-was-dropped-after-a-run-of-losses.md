# A wiped node was dropped after a run of losses

**Fixed.** Lateness. I703. Found by seed 3 of `draining::a_wiped_node_finds_a_lossy_way_to_a_member_whom_only_one_other_hears`, once another change had altered its course.

A wiped node refused a member's session, and was dialled. Its next six replies were lost, so the member found it down, and sent it nothing more before the run ended six seconds later. A wiped node can't call anyone.

## Fix

A peer that goes down while it is refusing the session is sought, from the usual allowances, unless another node seems to have its address.

That test stops after ten seconds of quiet if nothing is owed, though it sets a drain of two minutes. So it asks for more than its comment says. It is unchanged.

## Test

The link's `links::a_wiped_node_that_has_shown_itself_is_still_sought_after_a_run_of_losses`.
