# One start with a wrong clock erased the mail keys, and a carrier's bag

**Fixed.** V2. Loss. Found by a review of the design, and shown on real processes.

## How it showed

A stick's reader ran for 8 s with its clock a year behind. The stick was then "not for you". A carrier whose clock was 14 days ahead dropped all its bundles.

## Cause

Both ages went by the wall clock.

## Fix

Both are [ages in running time](../ages.md).

## Cost

A device that is mostly off keeps both for longer.

## Tests

`mail::ages::a_start_with_a_wrong_clock_leaves_mail_on_its_way_readable`, `mail::ages::a_clock_that_leaps_ahead_empties_no_bag`.
