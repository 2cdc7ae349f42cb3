# A leftover was shown before its sender's older messages, which had come back behind a gap

**Fixed.** Wrong answer.

## How it showed

In seed 7106 of `roomy`, one of 300. A wiped node wrote, and restarted while that waited. An old message of its own came back without the one before it. A reader who later got them all was shown the new one first.

## Cause

A leftover followed none of an earlier life's messages that were behind a gap, since one of them might be waiting for an earlier sealing of that very leftover.

## Fix

It follows those that bear an earlier steady wall clock. One that was written with knowledge of the leftover never does.

## Cost

Such a leftover is offered ahead for as long as the gap lasts, like any other new message. The rule leans on wall clocks. If the clock was set back between two lives, the order can be wrong as before,
or, after a further restore, a leftover and a later message can wait for each other and stay under the mark *ahead*. Neither has been seen.

## Tests

`scenarios/regressions/a-leftover-passes-an-old-message-behind-a-gap.toml` is that seed, which broke the order before and holds now.

## Attempts to break it

None yet.
