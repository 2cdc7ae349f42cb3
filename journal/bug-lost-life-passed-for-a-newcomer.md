# A node that had lost its disk passed for a newcomer on the other side of a split

**Partly fixed.** Security.

## How it showed

One side of a split invited a node, which applied a removal and lost its disk. The other side, which had never heard of it, invited it too. It sealed for the removed member while the witness was away.

## Cause

It looked for an earlier life only in the ledger that it fetched.

## Fix

A disk that knows of a lost life, from its files or from any other group, fetches every group in doubt.

What is left has no fix: a wiped node that meets no trace of itself anywhere. It sees just what a new device does that is invited beside a dead member, and that has to send.

## Cost

A device that has once been restored or wiped waits for every member, or for a tap, in each group that it joins from then on.

## Tests

`witnesses::a_node_that_knows_of_a_lost_life_is_no_newcomer_where_it_seems_to_be_one`, whose two cases leaked before and do not now. The rest is `witnesses::known_issue_a_wiped_node_whose_earlier_life_nobody_in_reach_has_heard_of_waits`.

## Attempts to break it

None yet.
