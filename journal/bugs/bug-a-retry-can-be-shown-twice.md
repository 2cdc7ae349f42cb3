# A retry can be shown twice

**Fixed.** K59. Wrong answer. Found by a reading of the documents, the tests and the journal.

## How it showed

That took a lost disk, going on without its holders, and a retry a day later or among 50 in a second. Of 200 retries that came at a heal, 150 were shown twice.

## Cause

A sender marked its messages as possible repeats only for a day. Each mark had a reader search its log, so it did that for only 50 a second.

## Fix

The sender marks them until each person who was passed over has been seen to hold the same messages, and for a day more. A reader keeps what one search has read, four bytes for each entry, and so needs no limit.

## Cost

If one of those people never returns, that sender's messages with retry keys stay marked, and their readers keep that index until an hour after the last.

## Tests

`outbox::a_retry_after_a_day_is_shown_once_although_its_holders_were_passed_over` and `outbox::hundreds_of_retries_that_come_at_once_are_each_shown_once`. Both failed before.
