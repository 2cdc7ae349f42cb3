# The dialog of a restore stayed open after it had worked

**Fixed.** Wrong answer. I972. Found by a run of the app's tests with delayed answers, on a busy machine.

## How it showed

The restored groups were listed behind a dialog that nothing closed, and the test waited for seven minutes.

## Cause

The dialog closed only on the node's answer, and a node that restores ends at once. That the answer was lost in that run is inferred. Losing it on purpose gives the same picture.

## Fix

It also closes once the page has become another person's.

## Cost

None.

## Test

The Android test in `web/tests/backup.test.js`, which now drops that answer.
