# A long history stops short after a wipe

**Open.** Hang. I931. Found by `bench/crowded.py PROGRAM FOLDER 1 wipe=200000`, on two real nodes with 20 groups.

## How it showed

In one run of four the wiped node lacked 2,705 of 180,000 messages, in two groups, and got none of them in the 100 s until it was stopped. Its own log lacked them, so it is not the app's index.
Each of the two groups had 64 messages offered ahead and `to_go` 0. The only other member was in reach, and last heard 18 s before. One of three runs of a release build did not end either, and left no log.

## Cause

Not traced, and no fix was tried. Nor is it known whether the rest would have come later. Both runs had [a change to the store](../empty-scans.patch), which was left out on suspicion.
That was a wrong guess: without it, one run of nine stopped 1,386 short for a minute.

**It may have come with [the changes to the index](../large-lists.md).** With them 3 runs of 16 stopped, and before them none of 12. Chance gives that about one time in six.
They touch no code that fetches, but they change when the node's thread is busy. A guess is that a fetch is given up, and waits for its group's turn to check in.

## Test

None shows it at will.
