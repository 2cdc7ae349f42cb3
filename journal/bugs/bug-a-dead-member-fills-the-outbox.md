# A group of three that lost a member refused every send after 23 hours

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

With one of three dead, no message finds two holders. After 4,096 every send was refused as *busy*, for good. Removing the dead member, adding two and restarting changed nothing.

## Cause

The bound on the outbox counted every unsaved message, and only two receipts or expiry took one out.

## Fix

It counts only drafts, and messages that nobody has taken and that are sealed for the present members. The rest are *stalled*. Beyond 1,024 of those the oldest are parked on the disk,
and are asked about 256 at a time. So memory is bounded, and all are still saved if the member comes back.

## Cost

A new table on the disk, with a short row for each such message. The other member is asked for receipts every few seconds for as long as any is unsaved, as before.

## Tests

`outbox::a_group_of_three_that_loses_a_member_does_not_silence_the_others_for_good` showed it, and passes now.
`outbox::messages_that_wait_for_a_second_holder_leave_memory_and_are_all_saved_when_it_is_back` and `outbox::parked_messages_that_expire_are_counted_as_unsaved` cover the parking.

## Attempts to break it

A second reader left 2,400 messages of 24 runs and many epochs unsaved on a lossy link, wiped their one holder, and restored the sender while they were being saved. None was called saved early, and all were in the end.
