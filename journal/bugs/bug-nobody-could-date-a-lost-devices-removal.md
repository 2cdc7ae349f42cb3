# Nobody could confirm a replacement whose lost device's removal had no date

**Fixed.** I56. Stuck. Found by an outside test of lost devices and admins.

## How it showed

A member removed a lost device for cause, and was then wiped, or was of no organisation. The only other member had joined later. Neither could confirm the replacement.

## Cause

The first fix of Z2 waited for the remover's date.

## Fix

The later member has just the ledger that it would have after an expulsion, where Z2 forbids the offer. So only a person can tell. `group confirm --removed-as-lost`, or the route that offers a replacement again, is their word. It does nothing once a witness has dated the removal before the loss.

A device that was removed with `tidewater lost` needs no such word. The app has no way to give it.

## Tests

The case `losses/remover_who_cannot_date_holds_a_replacement`.
