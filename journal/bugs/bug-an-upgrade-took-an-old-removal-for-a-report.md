# An upgrade took an old removal for the report of a loss

**Partly fixed.** I57. Leak. Found by an outside test of lost devices and admins.

## How it showed

After an upgrade, a member wrote unasked to a device that it had reported lost, in a group from which it had once removed that person without cause.

## Cause

The fix of Z5 took any removal of the previous seat by this member for the report, and so the present seat for a device that had been found.

## Fix

That removal must be for cause, and made in the user's present seat. One who has been a member ever since would have removed the device again by a later report.

**The second fix.** That failed if the report did not reach the new seat, as in a split. Release 0.2.0 kept no time of a report, and its removals don't say that they are for one. So the disk is then the same as if that removal had been the report, and the device had been found, where W5 demanded no question. No rule is right in both, so the guess is gone, and the user is asked once in both. A folder that 0.3.0 has upgraded keeps its mark, which can't be told from an answer.

## Tests

The cases `losses/upgrade_trusts_a_seat_from_before_the_report` and `losses/upgrade_takes_an_expulsion_for_the_report`. For the second fix, `losses/upgrade_takes_an_expulsion_for_a_report_in_a_split`.
