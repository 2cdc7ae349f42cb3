# Someone who was out kept to a side that was gone

**Fixed.** K54. Wrong answer. Found by a review of the tests that had been changed: its test passed in 0.1.0.

## How it showed

A device that both sides of a schism had removed went on listing the side whose devices were all destroyed.

## Cause

A node that is out drops no update twice, so that two sides do not draw it to and fro. Only a ledger with a seat for it was exempt.

## Fix

`Ledger::take_seat_back` also takes a ledger with no seat, once all who stand in its own are down or rivals, from a peer who stands in its own.

## Cost

If the dead side lists nobody of the other, the node keeps to it until it is invited. The other could be a thief's private ledger.

## Tests

`camps::someone_who_is_out_does_not_keep_to_the_ledger_of_a_side_that_is_gone`, a plain test again.

## What was tried

Without the condition that the peer stands in its own ledger, `camps::known_issue_someone_who_is_out_gives_up_a_dead_side_that_lists_nobody_of_the_other` passes, and no other test of `camps`, `reunions`, `out` or `allegations` changes. It was not kept. By reasoning, a node has the same inputs when its group is only out of reach and the peer is a thief whom that group has removed for cause.
It would then drop that removal, and with it updates of which it may be the only other holder. As it is, someone who is out sees an old list of members.
