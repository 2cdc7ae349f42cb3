# A removed member had an honest one sign other people's seats away

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

It showed its old ledger to a member who had once been wiped. That member repeated a later, rightful removal on that old past, where it had seen none of its person's joins. So their guests were put out.

## Cause

A repeat was signed for a past of the peer's choosing.

## Fix

None is signed for a ledger that begins before this node's origin. The rule does not ask who offers it, so it holds for an honest branch that has long been away, too.

## Cost

A node that lacks the past leaves such repeats to others.

## Tests

`summaries::a_removed_member_cannot_have_a_once_wiped_member_sign_away_the_seats_of_others` is the first case, with a longer history, since a wiped node now fetches the past. Both guests keep their seats.

## Attempts to break it

A second reader began the old branch at a true summary of the attacker's own, deeper than the signer's origin. A repeat is then signed, but it vouches for nothing that its receiver lacks, and both guests keep their seats. That is in the test.
