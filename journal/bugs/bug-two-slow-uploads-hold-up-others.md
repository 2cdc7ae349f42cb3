# Two slow uploads hold up other large ones

**Open.** Lateness. I971. Found by an outside test of the clients.

## How it showed

Beside two clients that sent 10 MB at 10 KB/s, an urgent file of 2 MB timed out.

## Cause

An upload takes its whole room in memory before its first byte, and there is room for two of the longest.

## Fix

None was tried. To take room as bytes come could leave all of them waiting for each other.

## Test

The case `limits/slow_uploads_hold_up_others`, which is expected to fail.
