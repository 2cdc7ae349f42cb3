# The verdict held a sender to a removal that its user had withdrawn

**Fixed.** Wrong answer, of the checker. Found by the review of cd740aa.

## How it showed

Swarm seed 9525580 broke `removal`, though the node had asked about the removal and the drill had withdrawn it.

## Cause

A sync took 150 ms there. The node asked at 8.834 s, and the event that told of the removal was dated 8.980 s. Only withdrawals after that date counted.

## Fix

A withdrawal counts for any removal that the log has by the time that the withdrawal is answered.

## Cost

None.

## Tests

The verdict's `removal::a_withdrawal_counts_for_a_removal_that_the_same_sync_tells_of`. The history of that seed now passes.

## Attempts to break it

A second reader found nothing, by reading only.
