# `fetch` to a full disk exited 0

**Fixed.** Loss. I965. Found by an outside test of the clients.

## How it showed

`fetch --out -` left off the file's last kilobyte, and reported success.

## Cause

Nothing flushed the output before the exit. `log` and `mail write -` had the same mistake.

## Fix

The program flushes once, after any command, and fails if that does.

## Cost

None.

## Test

The case `clients/fetch_to_a_full_disk_exits_0`.
