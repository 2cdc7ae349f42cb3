# A node waited for good for copies that it had answered

**Open.** Stall. I1014. Found by `consent_swarm`, seed 83.

## How it showed

A wiped node found two signs of an old image within 40 ms. Its groups then waited for three backup holders who were in reach.

## Cause

It noted their copies under one life, and said `Taken` under the next, once the disk had synced. So they were never sent again.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. An answer names the life in which it was given.

## Cost

None.

## Test

What found it.
