# A wiped node does not wait for a witness whose own removal a summary hides

**Open.** Security.

## How it showed

One side of a split removed the witness, and went on until it had summarised that. A wiped node that this side invited again sealed for someone whom it had removed on the other.

## Cause

A summary has only the IDs of former members. The node has no profile of the witness, so it can neither name nor call it, and can't tell it from thousands who left long ago.

## What was tried

The node now waits for those former members behind a summary whose profiles it has. A wiped one has none. They could be taken from the past that it fetches after joining, and it would have to wait for that.

## Cost

None.

## Tests

`witnesses::known_issue_a_wiped_node_waits_for_a_witness_whose_own_removal_a_summary_hides`.

## Attempts to break it

None yet.
