# A message was called saved on receipts for another sealing of it

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

A leftover was sealed again, for an epoch with a joiner. Two members who held only the first sealing gave receipts. The sender's disk was then lost, and the joiner never got it.

## Cause

A receipt named a run and counts, and no epoch.

## Fix

For a message of an earlier run, queries and receipts name its epoch, and no others count. Only the run that accepted a message can be sure that it was sealed once.

## Cost

A new query and a new kind of receipt. After a restart there is one query for each epoch with unsaved messages, not for each run.

## Tests

`outbox::a_receipt_for_another_sealing_does_not_make_a_message_saved` showed it, and passes now.

## Attempts to break it

A second reader, by reading only, found no way round it.
