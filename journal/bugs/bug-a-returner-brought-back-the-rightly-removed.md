# A returner brought back someone who was removed before the loss

**Fixed.** W6. Security. Found by an outside test of the operator's tools and the disk.

## How it showed

The witness had restarted since the loss. `bring-back` at a returner seated someone whom the owner had removed for cause, and he read.

## Cause

An `Unsure` record cleared no removal.

## Fix

Any witness outweighs a member who took the deed in catching up.

## Cost

A witness with a wrong clock can hide a victim from a returner, who then adds them by hand.

## Tests

`owners_choices::a_returner_is_not_offered_the_rightly_removed_though_the_witness_has_restarted`, and the case `losses/restored_brings_back_the_rightly_removed`.
