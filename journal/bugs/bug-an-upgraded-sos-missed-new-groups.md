# An SOS that was open across the upgrade missed new groups

**Fixed.** I1142. Wrong answer. Found by an outside test.

## How it showed

Ana called under 0.4.0 with her group out of reach, and upgraded. A rescuer's new group never got the call.

## Cause

The migration doubted every call, and a doubted one waits for a group that has caught up. It also dropped the list of seats that the call was not for.

## Fix

A call is doubted only if a loss has been found since it was raised, as in 0.4.0. The seats are kept. So a group that was not called is spared by the user's seat there, as in 0.4.0, and gets the call if they join it anew.

## Tests

The case `sos/open_call_misses_a_new_group_after_an_upgrade`, and the unit test in `migrations/calls.rs`. The simulator runs no earlier release.
