# The deletion of a fallen seat was not backed up

**Open.** Wrong answer. I1013. Found by `consent_swarm`, seeds 8, 33, 46 and 70.

## How it showed

After a lost disk the group was listed again, with its deleted messages.

## Cause

A ledger drops a join that has fallen, so there was no seat to name. Deleted messages that came back after a newer one also stayed, which was a part of I330.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. Such a deletion names no join, and covers a ledger that has no seat or a fallen one. Those messages are erased from the log when the copy comes.

## Cost

None.

## Test

What found it.
