# The page on health asked hundreds of absent people before a member who was in reach

**Fixed.** K68. Lateness. Found by a browser test that failed on a busy machine.

## How it showed

In a group of 500, of whom 498 had never started, `tidewater health` listed the one live member without its report.
With both nodes paused again and again, that report had not come after 15 looks in 30 s, in 4 runs of 4.

## Cause

Two things. Members were asked by ID until a muster had called the absent away, which a stalled node does late; and 498 take a minute.
And a member for whom there was no room at its turn was taken off the queue, unasked. Right after 498 joins, the live member's line is the full one.

The first guess, that a stalled node takes itself for congested and asks nobody, was wrong: it had room at all 194 turns of a traced run.

## Fix

Those who have been heard come first. Whoever has no room keeps their place. The report then came with the first look, in 3 runs of 3.

## Test

`health::members_in_reach_are_asked_before_hundreds_who_have_never_been_heard` failed before, and with the first change alone. The browser test is unchanged.
