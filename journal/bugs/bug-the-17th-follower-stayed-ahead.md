# The 17th message that waited for one predecessor stayed *ahead*

**Fixed.** Wrong answer. Found by a developer.

## How it showed

Of 49 that named one message, 16 were shown when it came. An honest sender gets there by being restored 17 times to one backup.

## Cause

Only 16 were taken out, so that memory is bounded.

## Fix

Each one that is taken up brings another.

## Cost

None.

## Tests

`hoarding::all_that_wait_for_one_message_are_shown_when_it_comes` showed it, and passes now.

## Attempts to break it

A second reader found nothing, by reading only.
