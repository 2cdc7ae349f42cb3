# After a long split, a side lists people who are not in its epoch until a user removes them

**Open.** Lateness.

## How it showed

The profile `schism` broke the ten seconds on seeds 302, 511 and 512. Groups that became one took 28 to 53 s, and one group of each run ended as two. The machine was overloaded, and nodes waited 25 to 34 s for cores, so the times say little.
The clients of that check remove nobody whom a node names.

## Cause

Nodes [no longer remove](bug-a-schism-removes-people-unasked.md) those who are with the other side, so they count as members who have not agreed. And a side that gives way does so one member at a time,
each after judging a ledger of hundreds of updates once for every peer who offers it.

## What was tried

Removing them unasked broke another promise. Left to try: an epoch that leaves out a person on their own signed word, and takes them back when they return; and judging a ledger once for all peers without a seat.

## Cost

None.

## Tests

`camps::known_issue_everyone_whom_a_side_lists_is_in_its_epoch_ten_seconds_after_the_heal`.

## Attempts to break it

None yet.
