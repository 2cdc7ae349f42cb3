# An invitation stayed applied while its guest was kept out

**Fixed.** K55, M2. Wrong answer. Found by a review of the tests that had been changed: two of them passed in 0.1.0.

## How it showed

Someone left or was removed on one side of a split. The other removed them and invited them again. At the heal they were out, nobody was asked, and the join was still called applied.

## Cause

A removal keeps its person out until a join has seen it. `reports::fate` took that for a seat which had been given and had ended.

## Fix

Such a join is held. After a leave or an ordinary removal it is pending, and the inviter is asked.

To let any removal that was seen answer the others would silently undo one made a minute after the invitation, as in `answers::missed`.

## Cost

It takes a tap, and the guest's waiting messages are handed back unsent. A join that a removal for cause outweighs is refused, with a new reason (`answers::an_invitation_that_a_removal_for_cause_outweighs_is_not_called_applied`).

## Tests

`answers::an_invitation_that_a_removal_outweighs_is_pending_until_its_author_answers`.

## What the first fix broke

M2. Security. Found by an outside test of that fix. It signed the join again unasked if that had missed only the guest's leave. But to remove someone who has left signs nothing,
so a leaver whom a member had removed or reported lost was seated again, and read. That part is taken back, and the inviter is always asked. The case is `seats/leaver_is_seated_again`.

## While the inviter listens

Wrong answer. Fixed. Found by `kept::first_swarm::small::swarm-185`, which is its test. `unsign_stale_joins` took such a join for a stale one, which withdrew the question until the listening had ended. It now leaves it.

## If the inviter is out too

Wrong answer. Fixed. Found by `--example splits` on seed 1232. Nobody can be asked then, and the join stayed applied. It is now refused: `answers::an_outweighed_invitation_is_refused_if_its_author_has_lost_their_seat_too`.
