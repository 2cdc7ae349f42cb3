# A lost disk undid a leave and a deletion

**Open.** Wrong answer. I1001. Found by an outside test.

## How it showed

Sam left a pair whose other member was off, and deleted it. After a lost disk he was a member again.

## Cause

The backup had no leave, and deleted only a seat that had ended.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. The signed leave is in the tail until a member has it, and is taken again. If it comes after the doubt has ended, or can't be linked, the group is a request. [The design](../consent.md) has the whole.

## Cost

A leave that nobody has heard for ten seconds sends the backup.

## Test

`consent::a_leave_that_no_member_has_heard_outlasts_the_disk`. The case `consent/lost_disk_undoes_a_leave_and_a_deletion`.
