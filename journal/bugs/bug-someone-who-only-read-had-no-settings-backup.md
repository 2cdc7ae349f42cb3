# Someone who only read had no settings backup

**Open.** Leak. I1003. Found by an outside test.

## How it showed

A lost disk undid a removal and a block, with three fellow members in reach.

## Cause

Copies were left with, and kept for, members of touched groups alone.

## Fix

Not merged: it is in [a patch](../consent.patch), with its simulated tests. Both sides ask whether the group is the user's. [The design](../consent.md) has the whole.

## Cost

Each member of a colleague's new group who does not open it sends three copies of its backup, when there is air.

## Test

`consent::members_who_only_read_have_settings_backups_and_keep_them`.
