# A colleague's group was a request after a lost disk

**Open.** Silent alarm. I1007. Found by an outside test.

## How it showed

A colleague added a desk to a group, and left. After a lost disk nothing in that group rang.

## Cause

The backup had only accepted seats. A seat was also noted only at the next sweep, by when its inviter could have left.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. It is noted with the frame that brings it, and is backed up ten seconds later.

## Cost

As for I1003.

## Test

`consent::a_colleagues_group_outlasts_the_disk_though_they_have_left_at_once`. The case `consent/group_is_a_request_after_a_lost_disk`.
