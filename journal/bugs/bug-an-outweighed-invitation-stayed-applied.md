# An invitation stayed applied while its guest was kept out

**Fixed.** K55. Wrong answer. Found by a review of the tests that had been changed: two of them passed in 0.1.0.

## How it showed

Someone left or was removed on one side of a split. The other removed them and invited them again. At the heal they were out, nobody was asked, and the join was still called applied.

## Cause

A removal keeps its person out until a join has seen it. `reports::fate` took that for a seat which had been given and had ended.

## Fix

Such a join is held. `taps::follow_holds` signs it again if all that it had missed is the guest's own leave. After another's ordinary removal it is pending, and the inviter is asked.

To let any removal that was seen answer the others would silently undo one made a minute after the invitation, as in `answers::missed`.

## Cost

Someone who left on one side is back if the other has invited them anew, as in 0.1.0. After another's removal it takes a tap, and the guest's waiting messages are handed back unsent. A join that a removal for cause outweighs is still called applied, and nobody is asked.

## Tests

`answers::an_invitation_that_a_removal_outweighs_is_pending_until_its_author_answers`. `witnesses::a_node_that_kept_its_disk_and_deleted_the_group…` and `one_that_did_not_delete…` have their stories of 0.1.0 again.
