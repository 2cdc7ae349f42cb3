# `map here` does not take a GPS receiver's lines

**Fixed.** F10. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

It shares zeroes as a place, and ends if the node restarts. Give it plain degrees.

## Cause

It read only typed positions, and ended at the first error.

## Fix

`cli/receiver.rs` reads GGA, RMC and gpsd's reports, and passes over zeroes and lines with no fix. The node is looked up anew for each line.

## Tests

`only_a_whole_line_with_a_fix_is_a_place`, and the case `map/gps_feed`.
