# Half a position is taken for a place

**Open.** F4. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Check where it is on the map.

## Likely cause

The parser splits one number in two.

## Test

The case `map/half_position_is_a_place`.
