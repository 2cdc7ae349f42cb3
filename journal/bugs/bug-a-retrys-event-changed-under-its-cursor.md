# A retry's event changed under its cursor

**Fixed.** I305. Wrong answer. Found by an outside check of a record of requests under faults.

## How it showed

In a group with expiry, a restored node accepted a retry before the first try had come back. Its `accepted` event later had other clocks and another date.

## Cause

So that its text expires, the event is made to point at the first try, and was then read with that one's clocks.

## Fix

The pointer keeps the retry's clocks, and a row that expires with the message keeps its date. `dated` follows as before. Both are of forms that the disk had already.

## Cost

One row for each such retry. Events that had changed stay so.

## Tests

`expiry::the_event_of_a_retry_reads_the_same_once_its_first_try_is_back_and_expires_with_that`.
