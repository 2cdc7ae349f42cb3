# A replacement that was added by its card got its history late

**Fixed.** B10. Wrong order. Found by an outside test of the operator's tools, mail and disks.

## How it showed

A member added the new card, wrote, and then confirmed it. His earlier messages came as `late`, after the new one.

## Cause

A sender's chain for a key that is no heir yet begins at its join.

## Fix

Adding members refuses a card that is on offer as a replacement, with `confirm_instead`.

## Cost

A client that added first must confirm instead. One that is added before this node has the officer's notice, or from a list, still gets its history as late.

## Tests

`replacements::the_card_of_a_replacement_is_refused_while_it_is_on_offer`, and the case `heirs/replacement_added_first`.
