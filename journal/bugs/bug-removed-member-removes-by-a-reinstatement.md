# A removed member removed anyone, though all knew of its removal

**Fixed.** Security. Found by the review of cd740aa.

## How it showed

It offered its private removals together with a genuine reinstatement, from another group. Two of three members were put out.

## Cause

A member adopted all that came before a reinstatement in the offer, and not only its past.

## Fix

It adopts only its past.

## Cost

None.

## Tests

`removed::a_removed_member_removes_nobody_by_showing_a_reinstatement_from_another_group` is the first case. Nobody is put out.

## Attempts to break it

A second reader made the same offer under a fresh key, as a revoked thief would. That fails too, and is in the test.
