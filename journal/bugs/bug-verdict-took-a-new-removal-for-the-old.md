# The verdict took a new removal for one that had fallen

**Fixed.** Wrong answer, of the checker. Found by a developer, in random scenarios.

## How it showed

One of 3,000 scenarios around a lost disk broke `removal`. It is `scenarios/regressions/fallen-removal-asked-for-anew.toml`.

## Cause

The only holder had dropped the removal, and its user had withdrawn it, before the restored node sealed. Eighteen seconds later the same starter removed the same person anew. The verdict knows a removal by its seat and its starter, and took that for the first one come back.

## Fix

What is reported after its starter has asked anew is taken for the new removal.

## Cost

None.

## Tests

The verdict's `removal::a_removal_that_its_starter_asks_for_anew_is_not_the_dropped_one_come_back`. The history that first showed it now passes.

## Attempts to break it

A second reader found nothing, by reading only. A holder who has not dropped the removal still binds the sender.
