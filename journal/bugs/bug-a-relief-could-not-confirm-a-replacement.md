# After a change of shift nobody could confirm a replacement

**Fixed.** W3. Loss. Found by an outside test of the operator's tools and the disk.

## How it showed

A member reported the device lost, a relief joined, the others left, and then an officer was told. Nobody was offered the replacement, so it had no history.

## Cause

A member's removal counted as being for the loss only if someone had dated it so.

## Fix

One that nobody can date counts too. The offer takes a tap, and a witness's date ends it.

## Cost

With no witness, the replacement of someone who was rightly removed is offered.

## Tests

`reliefs::the_next_shift_confirms_the_replacement_of_a_device_that_the_last_one_removed`, and the case `losses/relief_cannot_confirm_replacement`.
