# The fetch of a ledger's past waited for keys that only it could settle

**Fixed.** Lateness. Found by a developer, in a regression scenario.

## How it showed

In seed 67 of `formers-owe-each-other.toml`, a joiner did not ask for the past in its first 7 s, and by then [everyone had dropped it](bug-a-removal-was-applied-and-still-listed.md).

## Cause

The past is backlog. It is not asked for before a joiner is in an epoch, and where air is short it is neither asked for nor given while keys are unsettled, for up to 15 s.
But a ledger that is apart keeps them unsettled, and only the past can link it. A joiner whose side had nobody left to give it a key waited 30 s.

## Fix

Once a node has met a ledger that is apart from its own, from someone who has a seat or says so, it asks at once. The request says so, by a field that it left empty, and is answered at once. The answer still travels as backlog.

## Cost

Such a past can share the air with keys.

## Tests

`past::a_past_that_agreement_waits_for_does_not_wait_for_agreement`, in which the giver yields. The guest of `past::a_guest_learns_that_its_side_has_fallen_although_all_have_dropped_its_past` is in no epoch.

## Attempts to break it

On real processes, guests of a fallen side had its past of 250 or 1,500 updates within a second of the heal, in 5 runs of 5 by a tester. The links were clean, so a giver that has to yield was not tried.
