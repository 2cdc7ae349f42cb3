# A joiner's sticks lack its camp's earlier messages

**Open.** B5. Late. Found by an outside test of the operator's tools, mail and disks.

## How it showed

An order was saved during a split. Someone who joined after it saw to the stick, and it had not crossed after four round trips.

## Cause

A joiner rightly holds nothing from before its join, and the other camp's inventory stays on its node.

## Fix

None has been built. Two designs were weighed:

- An older member writes and loads the stick over the camp's link. But in a group of any age nearly everyone joined after someone, and a joiner can't tell which sealed bundles are news. So most sticks would send their whole history over the radio, and wait for that.
- The joiner becomes a courier by itself. That has a personal device serve anyone unasked. `mail carry on` does so with its user's word.

The second was then tried on real processes, by giving the case's joiner that command and 70 s. The older members left their mail unasked, and the order crossed on the first stick.
It was not made automatic. Nothing tells a joiner that such messages exist, so every member who ever writes a stick would have to turn into a carrier: open to any stranger, with up to 512 MB, and with its whole camp waiting for it at each wake. Its first stick would still be written before anyone had come.

## Cost

None.

## Tests

The case `mail/joiner_cannot_carry_stick`.
