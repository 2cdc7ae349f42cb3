# A returner wrote to someone who had been removed a second before

**No bug.** K21. Found by `advances::a_removal_that_is_made_while_a_returners_ledger_is_coming_holds_for_what_it_writes_next`.

## How it showed

That was on [changes that are not merged](../network-combined.md), which altered only the timing.

## Cause

The test removes at one node, and has the returner write a second later. The promise binds a sender from when it has applied the removal itself.
In 40 runs with other seeds and moments, the removed member read only in the five in which the returner had not heard. So that test, which stays as it is, fails when news is slow.

## Test

`advances::a_returner_writes_nothing_to_someone_from_the_moment_that_its_roster_lacks_them` demands the promise itself, before the ledger has come.
