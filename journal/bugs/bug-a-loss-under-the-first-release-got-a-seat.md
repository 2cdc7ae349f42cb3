# A device that was reported lost under 0.1.0 got a seat by a tool

**Fixed.** I340. Leak. Found by an outside test of the operator's tools.

## How it showed

After an upgrade, `direct` and `group admit` seated that device at any member but the reporter.

## Cause

`Node::may_seat` looked only for removals that say that they are for cause, and those of 0.1.0 say nothing.

## Fix

Those count too, unless they are leaves.

## Cost

Whoever was removed under 0.1.0 for any reason is refused by those two, until they are added by hand or `found`.

A member who lacks that part of the ledger's past was at first taken to have no way to know. But only such a removal needs no answer, and a summary keeps that. It does not keep who signed, so someone who left under 0.1.0 is refused too until the past has come.

## Tests

The case `upgrades/loss_under_the_first_release_gets_a_seat`, and `removed::a_removal_that_may_be_for_a_loss_bars_a_seat_elsewhere_though_only_a_summary_has_it`.
