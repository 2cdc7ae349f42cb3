# A longer time since the loss left the thief's guest in, if the notice came late

**Fixed.** Security. Found by a tester of the operator's tools.

## How it showed

In a young group, with all clocks right, a notice was 35 s on its way. With `--since 10s` the thief's guest was removed. With `--since 30s` it stayed and read on.

## Cause

A date of loss from before a member's diary began was taken for the work of a wrong clock. The member then counted back from when the notice came, which is too late by the whole delay.

## Fix

The officer's date is now believed unless the notice was signed before the diary began, and would be over 14 days old. That does not depend on the time that the officer gives, so a longer one always dates the loss earlier.

## Cost

[An officer's slow clock](bug-an-officers-slow-clock-puts-out-guests.md) now puts out earlier guests in a young group too, as it did in an old one.

## Tests

`lost_devices::a_longer_time_since_the_loss_keeps_no_puppet_in_when_the_notice_is_late` failed before.

## Attempts to break it

A tester found that it held on real processes with right clocks. But one member whose clock is slow counts back from when a late notice came, calls itself a sure witness, and so keeps the guest in for everyone.
What that tester found has [a file of its own](bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md).
