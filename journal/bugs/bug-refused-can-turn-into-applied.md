# "Refused" can turn into "applied"

**Partly fixed.** K64. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it showed

A leave with nobody in reach was called refused after 4 s, and applied once a member was back.

## Cause

A starter who is out can't tell members who are out of reach from none being left.

## Fix

A leave is called applied and unsettled, which is true either way. So is an update that its starter's own leave follows, since whoever takes the leave takes it.

That of a starter whom another has removed has to be refused within ten seconds if the remover is destroyed, as `out::an_update_ends_refused_if_its_starter_is_out…` demands. If the remover is only off, the starter has the same inputs, and the update is carried out later. So no word is right in both, and that is left.

## Cost

None.

## Tests

`out::a_leave_that_no_member_takes_is_not_called_refused_and_is_settled_once_one_does`. `out::a_leavers_last_update_that_is_called_refused_is_not_applied_later`. What is left: `out::known_issue_a_removed_starters_update_that_is_called_refused_is_not_applied_later`.
