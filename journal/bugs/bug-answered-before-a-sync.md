# Drafts, read marks, dismissals and `discovery off` were answered before a sync

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

`strace` showed no sync within 3 s of the 200. The page drops its own copy of a draft on that answer.

## Cause

The index syncs lazily, since the log can bring back all else that it holds. The mark for discovery was never synced.

## Fix

Each of them is synced before it is answered.

## Cost

A checkpoint of the index for each read mark and dismissal.

## Tests

`disks::all_that_the_user_does_beside_the_store_is_synced_before_it_is_answered` fails for each of the four without its sync.

## Attempts to break it

A second reader found nothing, by reading only.
