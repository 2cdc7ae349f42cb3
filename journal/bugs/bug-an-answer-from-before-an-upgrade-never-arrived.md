# An answer from before an upgrade never arrived

**Fixed.** Wrong answer. i572. found by a stress test.

Under 0.2.0 a member acknowledges an order, and says "unable" while its sender is out. After the upgrade and her return, her roll call goes on saying "acknowledged".

## Cause

0.2.0 sent such an answer as a message alone. 0.3.0 also owes it to the sender, but its upgrade made that debt only for the taps that were still owed.

## Fix

The step to format 17 owes each answer of the user's that is still in the form that 0.2.0 wrote for a message. 0.3.0 left those rows as they were, so its folders are mended too.

## Test

The case `upgrades/old_answer_reaches_a_returner`.
