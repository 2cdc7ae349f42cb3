# A second "hide" can be dropped

**Fixed.** C15. Wrong answer. Found by an outside test of the clients.

## How it shows

Others then still see your last position. Ask a member whether you are off their map.

## Cause

A reader who had the first took the second for a flood, and did not pass it on.

## Fix

Hides are paced by time, as locations are.

## Tests

`map::whoever_has_hidden_comes_off_the_maps_of_those_who_were_off_though_they_share_again_and_restart`, and the case `map/second_hide_is_dropped`.
