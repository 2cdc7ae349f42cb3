# The verdict blamed a draft that was rightly sealed for someone who had joined again

**Fixed.** Wrong answer, of the checker. Found by the review of cd740aa.

## How it showed

`scenarios/regressions/drafts-open-for-the-removed.toml` broke `removal/opened_by_removed`.

## Cause

Node 3 was removed and invited again. Node 1 then sealed a draft under an epoch that listed it, rightly, and was restored before the sync that would have reported that. Its next life removed
node 3 once more, and sealed the draft anew without it. The attack opened the first copy on the lost disk. The verdict knew only the second, and held the opening against the *first* removal.

## Fix

A copy that no life reported may open for someone who had joined again before the call, if its epoch lists them.

## Cost

None.

## Tests

The verdict's `removal::a_copy_that_was_never_reported_is_rightly_open_to_someone_who_had_joined_again`. The history that first showed it now passes.

## Attempts to break it

A second reader wrote two leaks: a copy under an epoch that lacks the person, and one for someone who had joined again and been removed once more. Both are caught
(`removal::it_is_not_if_its_epoch_lacks_them_or_they_had_been_removed_once_more`). If the life that took the call has reported a sealing, the verdict goes by that time and not by the call's.
It can't know when an unreported copy was sealed, so it does not hold that against a removal which came later than either.
