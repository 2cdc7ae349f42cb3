# An SOS from a node in many groups hung that node

**Fixed.** I1130. Hang. Found by an outside test.

## How it showed

A box in 1,000 groups raised an SOS. Nobody was rung in 120 s, the box used a whole core, and a restart did not help.

## Cause

For each group that had the call, its caller's node searched every group for a closing. It did that every 2 s, and again after each message of the call.

## Fix

It searches once for each call, and only at a sweep. So a closing takes up to 2 s longer to reach the caller's other groups.

## Test

`many_groups::the_work_of_an_sos_grows_no_faster_than_its_groups` counts the reads of the disk.
