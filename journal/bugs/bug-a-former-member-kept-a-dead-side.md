# Someone who was out kept to a side that had died

**Fixed.** Wrong answer. I1015. Found by `camps::someone_who_is_out_does_not_keep_to_the_ledger_of_a_side_that_is_gone`, when other traffic moved its timing.

## How it showed

It listed the dead side for good.

## Cause

It fetched the rival's ledger once, half a second before its own side was found down, and never looked again.

## Fix

It fetches that again when its side turns out to be gone.

## Cost

One more fetch.

## Test

What found it.
