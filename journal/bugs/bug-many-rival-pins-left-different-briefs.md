# Over eight rival pins left members with different briefs

**Fixed.** Wrong answer. found by a stress test.

Ten members pin while apart. Eleven then show 6 to 11 different briefs, and after a new pin ten still show an old one beside it.

## Cause

The ninth pin pushed out whichever had come first, for good.

## Fix

The brief has up to 16, which is as many as one pin can name. Any more wait on the disk by a rank that follows from the message, and come forward as others are replaced. To keep all in the one row was simpler, but a member could have grown it without end.

A pin that 0.3.0 has already dropped is not looked for. Whoever still shows it ends it with their next pin.

## Test

`briefs::all_show_the_same_of_many_rival_pins_and_none_goes_unseen`
