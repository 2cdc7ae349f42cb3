# The verdict called a true answer false, from a node that was joining again

**Fixed.** Wrong answer, of the checker. Found by a developer, in random scenarios.

## How it showed

Swarm seeds 770000212 and 770002640 failed with "it answered None, but by its log node 0 is Joining in epoch 1".

## Cause

`check_snapshots` compared the answer with the last epoch in the node's log, which was that of a seat that had ended.

## Fix

"No epoch" agrees with a log by which the node has been joining or out since the deadline. Whether it is late is judged as before.

## Cost

None.

## Tests

The verdict's `a_node_that_is_joining_again_is_late_but_right_to_answer_with_no_epoch`. The two seeds have other runs by now, and no longer meet the case.

## Attempts to break it

A second reader looked for a false "no epoch" that now passes, by reading only. A listed member in reach with such a log is still counted as late, so none was found.
