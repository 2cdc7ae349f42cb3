# An alarm that had waited in a page did not ring

**Fixed.** Y1. Wrong answer. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

An urgent message waited in the app while its node was off. A reader was restored meanwhile, and listed it as from before the loss.

## Cause

`waited_s` dates a message back, and `app/hindsight.rs` went by that date.

## Fix

It goes by `steady_unix_s`, which is not dated back.

## Cost

Where a member's clock is fast, an alarm from before the loss may ring again.

## Tests

The case `clients/held_alarm_does_not_ring`.
