# A settled accusation opens again when its answerer's device is lost

**Open.** I65. Stuck. Found by an outside test of fixes.

## How it showed

Two members let an accused one stay. The first one's device was later reported lost. A newcomer was asked again, and her messages waited for a tap.

## Cause

Only the first answer is written as an `Acquit`, and since the fix of I48 none counts whose author is out for cause.

## Why it is open

Two ways were weighed, and neither was built. To count a lost device's `Acquit` would count its thief's, which a newcomer can't date: that is a leak, and this is a tap. To write every member's answer adds updates to every group that has an accusation. So the fix of I48 stays.

## Tests

The case `losses/acquittal_falls_with_a_lost_device`.
