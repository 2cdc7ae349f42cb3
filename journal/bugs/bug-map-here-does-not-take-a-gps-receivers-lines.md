# `map here` does not take a GPS receiver's lines

**Open.** F10. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

It shares zeroes as a place, and ends if the node restarts. Give it plain degrees.

## Likely cause

It reads only typed positions, and does not retry.

## Test

The case `map/gps_feed`.
