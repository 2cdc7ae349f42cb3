# The check of the promises dated a disk's events by those of a copy

**Fixed.** Wrong answer, of the checker. Found by a tester of the core.

## How it showed

`dense` broke promises 1, 7 and 19 on seed 501. A node was said to have entered an epoch 38 s before that was made.

## Cause

After a kill, a copy of the disk is started in order to read it. That start adds events of its own, after a leap of the cursor. If the node ran on and never got so far, the judge took them for its last, and dated all before them back to that kill.

## Fix

Events that were never streamed count only from a life's last reading. Any that a real disk had at an earlier kill, it has then too.

## Cost

None.

## Tests

The record of that run holds when it is judged again, and `check.py --self-test` still catches every forgery. No small record shows the false alarm.

## Attempts to break it

The change was [read by someone else](../changed-tests.md).
