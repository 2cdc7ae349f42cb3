# An officer's slow clock puts out guests from before the loss

**No fix is possible.** Wrong answer. Found by a tester of the operator's tools.

## How it showed

An officer whose clock was 25 s slow said that a device had been lost 10 s ago. Someone whom it had invited 22 s ago was removed, with every witness present.

## Cause

A member dates the loss by the officer's clock if that is earlier than counting back from when the notice came.

## What was tried

A notice from a slow clock that comes at once, and one from a right clock that comes late, are the same bytes at the same moment. In the second case the guest is a thief's, and [counting back leaves it in](bug-a-late-notice-left-a-puppet-in.md).
Each carrier could add how long it has held the notice. But anyone may carry one, the thief's guest too, and some go by hand. So the secret is kept, and the price is an invitation.

## Cost

None.

## Tests

`lost_devices::known_issue_an_officers_slow_clock_puts_out_no_earlier_guest`.

## Attempts to break it

None yet.

## Since losses are dated in the ledger

The guests are still put out, and come back at one tap: `lost_devices::an_officers_slow_clock_costs_an_earlier_guest_one_tap`. [The design](../dated-losses.md).

K63's other form is a member who ran on behind a split, and took the join after the loss. To the others it is like the one member whose clock is right, [whom no witness may overrule](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md): `lost_devices::known_issue_a_member_who_was_cut_off_puts_out_no_earlier_guest`.
