# Testing the promises

The verdict judges whole runs. It does not say whether a rule holds in every order of events, whether a
known trap has been stepped in, or whether the verdict itself can fail. Three things were built for that.

## Scripted tests

The first 60 passed at their first run, which proved little: each used one seed. Run again with 25 other
seeds, on the next version of the core, six failed.

| test | seeds failed of 25 | cause |
|---|---|---|
| a fork on a chain of six | 25 | rejoins without end |
| a storm among 70 | 17 | the same |
| a long fork on a chain | 13 | the same |
| `to_go` counts down | 16 | it fell to 0 whenever a fetch timed out |
| the 501st member | 4 | with 496 of 500 members absent, a joiner heard nothing for ten seconds |
| the gate after a rebase | 1 | the test's own check that the gate had shut; nothing leaked |

**Rejoins without end.** A member who comes in by a Welcome never holds that epoch's commit. Asked the way
by someone one step behind, it said "rejoin", which made one more commit and one more such member. The head's
author committed three times a second for as long as the test ran. Now a member who only lacks a body refers
the asker to its author, and in a small group one who can't reach the author commits the ticket itself.
With that alone, on 18 seeds, no chain failed and every storm converged, one of them in 14 commits.

**Absent members.** News goes to the next two members on the ring, and those counted even if they had never
answered. With only those who answer counting, the 501st member's test passed on 24 seeds of 24.

## The model

A state is a ledger and a head for each person. Ledgers and epochs are stored once and the rules' answers
are remembered, so the shipped code runs once for each distinct question. Convergence is an invariant: from
every state, a fair heal must come to rest within twelve rounds. stateright's `eventually` was not used,
because it does not see cycles.

It found one bug in a second: two people who were out could revive each other for ever, each from the stale
ledger that the other had just given up. The first fix, declining a join that one already holds, stopped the
cycle but let an overturned guest be revived once it had dropped its own join. Now a seat from a stranger is
declined if the two ledgers together deny it and someone stands in both.

"A removed member alone can do nothing" was wrong five times before it was right, and the counterexamples
are its exceptions: an invitee who has not heard, a puppet's own branch, a node that is itself out, and a
second invitation.

The four runs visit 900,789 states, in 43 s on two cores.

Not covered: four updates (so no schism among four founders), commits among four people, pushed single
updates, restored disks, and ties the other way round, since each pair of commits has its one real hash.

## Breakages

Cargo features would have left the switches in the shipped source. Patches go stale with every nearby change.
So each breakage is a short substitution, applied to a copy, and all are built at once. The copy uses the
usual target folder for its libraries, under another version number, so that cargo can't confuse the two.
One run took 63 s on six threads, 54 of them building.

An honest removed node never asks for later keys, so attacking with its disk could not show a broken door.
Now it also asks. A second check in front of the door turns away people without a seat, so the scenario for
that breakage invites the removed member again, which leaves the door alone in the way.
