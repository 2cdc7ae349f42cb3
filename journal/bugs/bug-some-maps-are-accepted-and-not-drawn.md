# Some maps are accepted and not drawn

**Fixed.** F9. Wrong answer. Found by an outside test of typed input, files and formats.

## How it shows

Those have only high zooms, cross 180°, or use other names for their layers. Look at a map after you load it.

## Cause

The chart ignored a file's least zoom, and stopped at 19. At the date line its bounds did not wrap, and its library delayed each tile by the width of the world. Nothing checked the layers.

## Fix

The chart opens within the file's zooms, and says so if wider views are blank. A map with other layers is refused, on phones too.

## Tests

`a_map_of_another_makers_layers_is_refused`, and the case `map/map_accepted_not_drawn`.
