# "Refused" can turn into "applied"

**Partly fixed.** K64. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it showed

A leave with nobody in reach was called refused after 4 s, and applied once a member was back.

## Cause

A starter who is out can't tell members who are out of reach from none being left.

## Fix

A leave is called applied and unsettled, which is true either way. So is an update that its starter's own leave follows, since whoever takes the leave takes it.

So is one that every removal of its starter has seen. That had been left, since a remover who is destroyed looks like one who is off. But no member can take the removal without the update, so only the death of every member makes that word wrong.

**What is left.** If the remover had not seen it, members may take it or refuse it, and the starter can't know which while it hears none.

## Pending instead

`X64` in [the trials](../single-bug-trials.patch) calls such an update pending, where it is now refused after 4 s. The test's story then gives *pending* and *applied*, which is right.
Of swarm seeds 1 to 100 the same three fail, but heals take other courses, since the drill waits for last words.
Of the 68 tests of `out::`, `seats::`, `turmoil::` and `reunions::`, `a_removed_member_on_its_own_cannot_remove_its_remover` fails: its starter still says pending when the members have agreed.
Where no member is left it would say so for good, and the verdict calls that an update that was dropped. It was not kept. A fourth word, *unknown*, would serve both, and is a change to the API.

## Cost

Where no member is left at all, such a join is called applied, and no epoch ever lists its guest.

## Tests

`out::a_leave_that_no_member_takes_is_not_called_refused_and_is_settled_once_one_does`. `out::a_leavers_last_update_that_is_called_refused_is_not_applied_later`. `out::a_removed_starters_update_that_is_called_refused_is_not_applied_later`.
What is left: `out::known_issue_an_update_that_its_starters_remover_had_not_seen_is_not_refused_and_then_applied`.
