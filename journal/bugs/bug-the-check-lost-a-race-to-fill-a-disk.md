# The check of the promises lost a race to fill a disk

**Fixed.** Other. Found by the check of the promises.

## How it showed

The profile `disk` was unusable on seed 1003: its filler got ENOSPC.

## Cause

It asked for all that had been free a moment before, and presumably the node wrote in between.

## Fix

It measures again. As little is left free as before.

## Cost

None.

## Tests

None forces that race.

## Attempts to break it

A second reader found it as strict.
