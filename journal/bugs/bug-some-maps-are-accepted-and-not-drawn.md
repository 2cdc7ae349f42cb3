# Some maps are accepted and not drawn

**Open.** F9. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Those have only high zooms, cross 180°, or use other names for their layers. Look at a map after you load it.

## Likely cause

`web/js/map/chart.js` ignores the file's least zoom, and nothing checks its layers.

## Test

The case `map/map_accepted_not_drawn`.
