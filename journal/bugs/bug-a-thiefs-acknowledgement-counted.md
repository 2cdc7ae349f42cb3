# A thief's acknowledgement counted after the revocation

**Fixed.** Q7. Wrong answer. Found by an outside test of the core.

## How it showed

The device was revoked as lost before the order. The roll call, the tally and the log still said acknowledged, until a replacement was confirmed.

## Cause

Only an inherited answer was compared with the time of the loss.

## Fix

`Heard::follows`: no acknowledgement counts that arrived after its device's loss, in the roll call or the log.

## Cost

A generous `--since` takes back true acknowledgements too. The event stays in the stream.

## Tests

`after_losses::an_acknowledgement_from_after_the_loss_counts_no_more_once_the_device_is_revoked`, and the case `losses/thiefs_acknowledgement_counts`.
