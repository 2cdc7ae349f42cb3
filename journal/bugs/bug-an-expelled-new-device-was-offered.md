# A new device that had been expelled was offered as a replacement

**Fixed.** I46. Leak. Found by an outside test of lost devices and admins.

## How it showed

A lost device's successor was added, and removed for cause, before an officer named it. Members were asked to confirm it, or its own successor, which then read the history.

## Cause

The offer looked only at the old key's seat.

## Fix

`has_expelled_heir` in `losses.rs`: there is no offer while a later key of that person is out by a member's removal that was not for a loss, or by its own leave. Once that key is added again, there is.

## Tests

The case `losses/expelled_replacement_stays_on_offer`.
