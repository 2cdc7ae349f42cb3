# When a lost device's rightful guest left, everyone whom that guest had invited was removed

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

With no thief and right clocks. A member was off while a guest was rightly invited, and came back after the inviter was revoked. The guest stayed, and invited others. When the guest left, that member's node removed them all.

## Cause

A guest whom a witness had left seated was cleared only while they still had the seat. The diary is replayed at each change, so they turned back into a puppet.

## Fix

They are also cleared if their seat ended after the witness's record.

## Cost

If a witness removes a puppet only after its record, a member who was away leaves that puppet's guests to the witness too.

## Tests

`lost_devices::an_earlier_guests_own_guests_stay_when_that_one_leaves`

## Attempts to break it

No other case was tried. A tester ran the first case again on real processes, with a member who was off and with one who was restored, and the guests stayed both times.
