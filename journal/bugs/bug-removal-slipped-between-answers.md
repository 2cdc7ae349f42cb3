# A removal slipped past a restored node between two answers

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

One in 3,000 scenarios around a lost disk still leaked, though the node had heard everyone. They are `scenarios/regressions/witness-dropped-the-removal-*.toml`.

## Cause

Answers do not come all at once. A witness passed the removal to someone who had been heard already, and no longer had it when it answered itself. Either it had learned that it was out and dropped it, of which it told only in a later frame; or it had lost its own disk.

## Fix

An answer to a node in doubt lists the removals that the answerer has dropped, and each becomes a question. After an answer from someone who is in doubt too, everyone is heard once more.

## Cost

Hellos have a `reminder`. Nodes that lose their disks together ask everyone twice.

## Tests

`witnesses::a_witness_that_has_dropped_the_removal_says_so_in_its_answer` and `witnesses::a_removal_that_passes_to_someone_who_was_heard_is_not_missed_when_its_witness_loses_it`. Both scenarios now hold.

## Attempts to break it

A second reader let the witness die after it had handed the removal on. [That leaked](bug-removal-outlived-a-witness-who-was-passed-over.md), and is mended.
