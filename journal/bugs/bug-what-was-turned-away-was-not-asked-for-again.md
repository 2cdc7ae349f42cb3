# Files and groups that were turned away were not asked for again

**Fixed.** S10, R13, S5. Late. Found by an outside test of the core under stress, and by the check of a record of requests.

## How it showed

Of 300 small files a returner lacked about 100. After a low disk was freed, small files stayed absent. A wiped node got back 200 of its 230 groups.

## Cause

The queue of fetches, a short disk and the bound on requests each dropped in silence. Only the half-hourly review, or a check-in, made up for it.

## Fix

Each notes what it has turned away, and looks every few seconds for room. Files then get a review. For a group, whoever spoke of it is told `Unknown`, and so greets again.

## Cost

A timer of four seconds in a group while it has turned a file away.

## Tests

In `sending`: `a_returner_fetches_more_small_files_of_one_sender_than_may_wait_at_once` and `small_files_come_once_a_low_disk_is_freed`. `keepsakes::a_wiped_node_gets_back_more_groups_than_may_be_requests_at_once`.
