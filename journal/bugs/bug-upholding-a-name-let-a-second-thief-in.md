# Upholding a name took back the revocation of that person's second device

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

An officer had rightly revoked Ana's device, and then its replacement. After a ruling with `--uphold Ana` the replacement counted as wronged, `bring-back` let it in, and its thief read on. That was 3 runs of 3.

## Cause

The name meant the register's first device alone, and nothing said which revocations a ruling took back.

## Fix

`--uphold` takes [revocations and not people](bug-a-thief-dated-an-upheld-loss-earlier.md), from a list that has every device. `org take` prints those that a ruling has just taken back, and a second ruling can uphold them.
An operator who leaves a rightful one out, and passes over that list, can still let its thief back in: only a person can tell which were rightful.

## Cost

`--uphold` refuses a name or an ID.

## Tests

`organisation::a_ruling_upholds_revocations_and_not_names_and_its_taker_is_told_which_fall`.

## Attempts to break it

A tester ruled twice, on real processes. The second ruling withdrew the offer to bring the thief back, but [left its settings](bug-a-ruling-left-what-a-false-revocation-had-undone.md), which is mended.
