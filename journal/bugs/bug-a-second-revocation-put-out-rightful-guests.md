# After a second revocation, a member who had been away removed rightful guests

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

A member was off while someone was rightly invited by a device that was lost later. That loss was then dated earlier, or ruled on, or the member who had recorded it was lost too. The first member came back and removed the guest, with witnesses in reach.

## Cause

A record counts only if it is of the revocation in force, and its author is not lost. The witnesses checked neither, so none recorded it again.

## Fix

They check both, and record it again.

## Cost

One more update in each group, each time.

## Tests

`lost_devices::a_member_who_was_away_keeps_an_earlier_guest_after_a_second_revocation` and `lost_devices::an_earlier_guest_is_kept_after_the_witness_is_lost_too` failed before.

## Attempts to break it

A tester ran it on real processes with a second revocation, a ruling, and the witness lost too. The rightful guest stayed each time.
