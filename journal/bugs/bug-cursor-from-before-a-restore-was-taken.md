# A cursor from before a restore could be taken for one of the new log

**Fixed.** Wrong answer. Found by a developer.

## How it showed

By reckoning, and then in a test: once a restored node has two million new events, about one old cursor in 130 lies among them. A client would skip events, and the app's index would point at others.

## Cause

Cursors leapt by less than 2^28 at a start.

## Fix

They leap by up to 2^38, which makes that about one in 100,000. A number can't rule it out, since a restored disk does not know which ones it gave.

## Cost

Cursors pass 2^53 after some 60,000 starts. They were always 64 bits.

## Tests

`node::lives_that_start_from_one_disk_share_no_cursor_among_two_million_events_each` compares forty lives.

## Attempts to break it

A second reader looked for a place where the larger cursors would be rounded or overflow, by reading only. The page keeps them as strings.
