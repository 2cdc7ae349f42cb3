# A group that was accepted by a reply was a request again

**Open.** Silent alarm. I1006. Found by an outside test.

## How it showed

After a lost disk Sam's own message was back, yet no SOS rang there, and his own found nobody to call.

## Cause

Only `accept` hastened the backup, and a message of his own proved nothing.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. Any acceptance hastens it, and a seat in which the node has written is the user's.

## Cost

None.

## Test

`consent::a_group_that_was_accepted_by_a_reply_outlasts_the_disk`. The case `consent/group_accepted_by_a_reply_is_a_request_again`.
