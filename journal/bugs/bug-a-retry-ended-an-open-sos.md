# A retry of an expired SOS ended the open one

**Open.** I1144. Wrong answer. Found by an outside test.

## How it showed

A call was closed and had expired, and a later one was open. The caller lost her disk, and her client repeated the first key. That ended the open call, and the members showed the repeat to nobody.

## Cause

A call ended all earlier ones at once. After a loss only the members know that a key's ID has been used.

## Fix, in part

On a disk that knows of a loss, a call with a key ends the others only once a member has held it for a minute. One who knows it to have ended sends its closing well within that.

It is still open if for that minute the repeat reaches only members who never had the first call. The repeat then rings in the later call's place, until someone who remembers it is back. To wait for every group would let one dead group keep all of a caller's calls ringing.

## Cost

On such a disk a second call from the app rings beside the first for that minute. If it is closed within it, or the device dies, the first has to be closed too.

## Tests

`sos_aftermath::a_retry_of_a_call_that_has_expired_ends_no_later_one` and `a_new_key_after_a_lost_disk_rings_at_once_and_then_ends_the_earlier_call`, and the case `sos/old_key_ends_the_open_call`. For what is open, `known_issue_a_retry_that_reaches_only_a_later_group_ends_no_later_call`.
