# After a long split, a side lists people who are not in its epoch until a user removes them

**Open.** Lateness.

## How it showed

The profile `schism` broke the ten seconds on seeds 302, 511 and 512. Groups that became one took 28 to 53 s, and one group of each run ended as two. The machine was overloaded, and nodes waited 25 to 34 s for cores, so the times say little.
The clients of that check remove nobody whom a node names.

## Cause

Nodes [no longer remove](bug-a-schism-removes-people-unasked.md) those who are with the other side, so they count as members who have not agreed. And a side that gives way does so one member at a time,
each after judging a ledger of hundreds of updates once for every peer who offers it.

## What was tried

Removing them unasked broke another promise. So would an epoch that leaves a person out on their own word: its roster would differ from what the applied updates imply.
A person whom both sides list is in one epoch, so while the schism lasts one of those three promises gives way, or a user taps.

The slow heals had a cause in common with [late messages](bug-messages-cross-a-schism-late.md): the node's own chores used up the work for giving way. That is mended.

Left to try: judging a ledger once for all peers who offer it, and making the search for a merge cheaper, which takes up to half a second at each change of a disputed ledger.
Someone who is out on one side and seated on the other can also go out and come back several times before they rest, which in one simulated run at 10% loss took 13 s. A member whom nobody of the other side greeted said `schism` only after 22 s there.

## Cost

None.

## Tests

`camps::known_issue_everyone_whom_a_side_lists_is_in_its_epoch_ten_seconds_after_the_heal`.

## Attempts to break it

A second reader ran simulated splits like the profile's, and found the two delays above.
