# ATAK showed one of two rival markers

**Fixed.** I162. Wrong answer. Found by reading the code.

## How it showed

Two corrections of a marker stood side by side. The map had both, and the feed for ATAK one.

## Cause

A marker's uid was made of its original and its sender.

## Fix

Each version after the first has a uid of its own ID.

## Cost

None known.

## Tests

The case `atak/rival_markers_share_a_uid`.
