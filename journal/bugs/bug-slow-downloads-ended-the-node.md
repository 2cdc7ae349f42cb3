# Slow downloads ended the node

**Fixed.** Hang. I961. Found by an outside test of the clients.

## How it showed

31 slow readers of one 10 MB file aborted a node with 500 MB.

## Cause

Each answer held the whole file.

## Fix

It is checked in one pass, and streamed in a second, a megabyte at a time.

## Cost

A file is decrypted twice. One that is evicted between the passes ends its answer short of its `Content-Length`. `/v1/log` still builds each answer whole.

## Test

The case `limits/slow_downloads_end_the_node`.
