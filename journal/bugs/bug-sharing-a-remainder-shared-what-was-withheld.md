# Sharing a remainder shared what was withheld

**Fixed.** Y5. Leak. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A handover had only some of its plan's messages. The app offered to share one that came later, and shared three.

## Cause

The button posted the hours without the remainder's messages.

## Fix

At first it listed the remainder again at the tap, and posted those messages. One that came between the two requests was neither shared nor offered again.
Now it posts `remainder_of`, and the node lists as it shares.

## Cost

One more field in the request.

## Tests

The cases `clients/share_those_too_shares_what_was_withheld` and `clients/remainder_is_listed_as_it_is_shared`.
