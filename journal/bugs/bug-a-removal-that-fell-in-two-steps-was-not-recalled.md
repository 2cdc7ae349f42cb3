# A removal that fell in two steps was not recalled

**Fixed.** Wrong answer. Found by a whole run, once a change to the network had moved the timing of a test.

## How it showed

A starter whose side had fallen came back at a summary, went over to a member's old ledger, and then took the present one. Its user was asked about its fallen removal, and no other member was told.

## Cause

It found the removal lacking while the old ledger still had its first join standing, so the removal had not fallen. Nothing looked again when that join was lost.

## Fix

A node that loses a join looks at the removals that it had made under it, and has dropped before.

## Tests

`out::a_fallen_removal_is_not_called_applied_by_a_starter_who_came_back_at_a_summary`.
