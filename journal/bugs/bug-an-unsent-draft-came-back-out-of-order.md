# A draft that was called unsent came from an earlier life, and was shown after its successor

**Fixed.** Wrong answer. Found by a developer, in random scenarios.

## How it showed

In a random scenario with a fault a second. With every holder out of reach, a restored sender whose seat had ended called a draft *unsent*, and wrote again under a new seat. The draft's first sealing then turned up.

## Cause

Nothing told a reader that the draft lay before the next message. It could not be named as a predecessor, since it might never have been sealed.

## Fix

The next message names it among the ends of its sender's runs. A reader gives whatever lies before those as *late*, leftover or not.

## Cost

That one message is up to 150 bytes longer. The draft is read outside the inbox.

## Tests

`order::a_draft_that_is_called_unsent_and_then_comes_from_an_earlier_life_is_late` fails without it. The random scenario that showed it passes too, but proves nothing: other changes have given it another run, in which it passes without the fix.

## Attempts to break it

A second reader looked for a false *late* at a replacement device, in 80 seeds with restarts and wipes of the sender around the replacement. There was none.
