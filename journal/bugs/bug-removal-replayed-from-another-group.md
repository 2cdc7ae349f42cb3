# An honest member was reported to have tried to remove someone

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

A removed member replayed a removal that had been made in another group, and the group was told that it had fallen.

## Cause

Updates name no group, and a fallen one can't be checked against the ledger.

## Fix

Such a removal is ignored if the ledger names its author and it follows nothing there, unless its author sends it.

## Cost

A removal that a former member made wholly on a fallen branch is told only by that member. One by someone whom the ledger never named can still be replayed, if this node has met them.

## Tests

`removed::a_removal_in_one_group_is_not_reported_as_an_attempt_in_another` is the first case.

## Attempts to break it

A second reader broke the first fix with an author who had since left. That is in the test. Nobody has tried the mending yet.
