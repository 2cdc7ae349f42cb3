# A settled accusation opens again when its answerer's device is lost

**Fixed.** I65. Stuck. Found by an outside test of fixes.

## How it showed

Two members let an accused one stay. The first one's device was later reported lost. A newcomer was asked again, and her messages waited for a tap.

## Cause

Only the first answer is written as an `Acquit`, and since the fix of I48 none counts whose author is out for cause.

## Fix

A node keeps which accusations its user has answered, and signs its own `Acquit` as soon as no other counts. It does so once, and not if another accusation has come since. So a kill just after the answer no longer loses it either.

Two other ways were weighed. To count a lost device's `Acquit` would count its thief's, which a newcomer can't date. To write every member's answer adds updates to every group that has an accusation.

## Cost

A row for each such group. A newcomer is still asked if no other member had answered, or all who had are off or wiped: nobody who is trusted then vouches for the accused.

## Tests

The case `losses/acquittal_falls_with_a_lost_device`.
