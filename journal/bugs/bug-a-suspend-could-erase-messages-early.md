# A suspend could erase messages early

**Fixed.** Loss. Found by a reading of Linux's `timekeeping_resume`. No real hardware has shown it.

## How it showed

With a shim that makes `CLOCK_BOOTTIME` leap by four hours, messages that were kept for one were erased at once.

## Cause

Ages counted a suspend. Where no counter runs meanwhile, Linux takes its length from the hardware clock, which can be set. The wall clock comes from the same, so the two can't check each other.

## Fix

The driver tells the core of a suspend before any input counts it, and ages skip it. Whatever must not seem young, such as a receipt, a pairing code or a `Youth`, still counts it.

## Cost

A laptop that is shut keeps messages, mail and mail keys for longer, as one that is off does. A node in a browser asks its gate's clock too, and is as it was. A member's clock could vouch for a suspend in that way, which was not built.

## Test

`clocks::nothing_expires_by_a_suspend_and_nothing_is_sealed_under_the_old_epoch_afterwards`.
