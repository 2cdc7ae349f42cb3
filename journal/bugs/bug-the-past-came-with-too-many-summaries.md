# A joiner of a very old group fetched nearly the same summary again and again

**Fixed.** Lateness. Found by a developer.

## How it showed

After 30,000 updates a joiner fetched 19.85 MB of the past, against a bound of about 18.8 MB. It had agreed by then.

## Cause

Each stretch comes with a summary, which by then names 15,000 leavers in 600 KB. A stretch began at the nearest mark, and the latest marks are only 24, 48 and 96 updates back.

## Fix

A stretch begins at the earliest mark that is no more updates back than the summary has leavers, and no more than a stretch may be long. The joiner now fetches 13.59 MB. The bound is as it was.

## Cost

A joiner of an old group has fewer marks just before its join, so it reads back more if an update branches off there.

## Tests

`lasting::a_group_costs_little_more_after_thirty_thousand_updates`, which failed before. The two tests of 100,000 updates have not been run again.

## Attempts to break it

A second reader read the change, and found nothing: a stretch is still no longer than its bound, and still begins at a mark. They ran no test of their own.
