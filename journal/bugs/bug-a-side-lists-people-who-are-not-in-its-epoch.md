# After a long split, a side lists people who are not in its epoch until a user removes them

**Open.** Lateness. Found by the check of the promises.

## How it showed

The profile `schism` broke the ten seconds on seeds 302, 511 and 512. Groups that became one took 28 to 53 s, and one group of each run ended as two. The machine was overloaded, and nodes waited 25 to 34 s for cores, so the times say little.
The clients of that check remove nobody whom a node names.

## Cause

Nodes [no longer remove](bug-a-schism-removes-people-unasked.md) those who are with the other side, so they count as members who have not agreed. And a side that gives way does so one member at a time,
each after judging a ledger of hundreds of updates once for every peer who offers it.

## What was tried

Removing them unasked broke another promise. So would an epoch that leaves a person out on their own word: its roster would differ from what the applied updates imply.
A person whom both sides list is in one epoch, so while the schism lasts one of those three promises gives way, or a user taps.

The node's own chores [could use up the work](bug-messages-cross-a-schism-late.md) that giving way takes. That is mended, and was not enough: afterwards the profile held on seed 942, agreed after 27 s on 943, and ended in two schisms on 941.
The machine was again overloaded, and nodes waited 15 and 40 s for cores in those two. In 941 that made it too soon to judge five clauses that would have broken, `never_shown` and `untrue_word` among them.

Its seven `untrue_word`s, a join and six removals, are this bug. Each starter ended on the smaller side, in whose ledger and epoch its word was true. The larger side still listed it, and the judge holds anyone whom that side lists to that side's members.
So six removed people were members of an epoch that listed their remover. Every starter said `schism`. Such removals are [now carried over](bug-a-removal-held-only-on-one-side.md).

**No rule can do without the tap.** Say that A lists P, who is with B, and that neither ledger can be taken by the other side. Ten seconds later one of three things is so. P is in A's epoch, and then B lists someone who is not in its own, since a node is in one.
Or A still lists P, which is this bug. Or one of P's seats has ended though no user asked. It is all one whether A's node signs that, or P's own as a leave or a refusal of the join.
And take the run in which a member of both sides comes into reach a second later, and B falls. Until then every node sees the same bytes, so the seat in A ends there too, and P is out of a group that invited it and that nobody removed it from.
That is what [seed 302 showed](bug-a-schism-removes-people-unasked.md). So only the delays below are left to mend.

Left to try: judging a ledger once for all peers who offer it, and making the search for a merge cheaper, which takes up to half a second at each change of a disputed ledger.
Someone who is out on one side and seated on the other can also go out and come back several times before they rest, which in one simulated run at 10% loss took 13 s. A member whom nobody of the other side greeted said `schism` only after 22 s there.

## Cost

None.

## Tests

`camps::known_issue_everyone_whom_a_side_lists_is_in_its_epoch_ten_seconds_after_the_heal`.

## Attempts to break it

A second reader ran simulated splits like the profile's, and found the two delays above.
