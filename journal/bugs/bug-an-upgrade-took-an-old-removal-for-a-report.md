# An upgrade took an old removal for the report of a loss

**Partly fixed.** I57. Leak. Found by an outside test of lost devices and admins.

## How it showed

After an upgrade, a member wrote unasked to a device that it had reported lost, in a group from which it had once removed that person without cause.

## Cause

The fix of Z5 took any removal of the previous seat by this member for the report, and so the present seat for a device that had been found.

## Fix

That removal must be for cause. An old one for cause, with a return before the report, still passes for it: 0.2.0 kept no time of a report.

## Tests

The case `losses/upgrade_trusts_a_seat_from_before_the_report`. What is left is shown by `losses/upgrade_takes_an_expulsion_for_the_report`, which is expected to fail.
