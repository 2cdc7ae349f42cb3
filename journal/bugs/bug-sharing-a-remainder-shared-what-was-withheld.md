# Sharing a remainder shared what was withheld

**Fixed.** Y5. Leak. Found by an outside test of the fixes to handovers, the app and the map.

## How it showed

A handover had only some of its plan's messages. The app offered to share one that came later, and shared three.

## Cause

The button posted the hours without the remainder's messages.

## Fix

It lists the remainder again at the tap, and posts those messages.

## Cost

A message that comes between those two requests is neither shared nor offered again.

## Tests

The case `clients/share_those_too_shares_what_was_withheld`.
