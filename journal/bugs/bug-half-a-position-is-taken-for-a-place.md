# Half a position was taken for a place

**Fixed.** F4. Wrong answer. Found by an outside test of typed input.

`29 45.6`, a latitude in degrees and minutes, put a marker at 29 N, 45.6 E. The app and the command line both took any two numbers with a space between them for degrees.

Now both numbers need a fraction there, and the app takes at most three digits of degrees. The cost: whole degrees need a comma. Each of the app's fields shows what it has read, and how far that is from the user's last position. The command line takes all of the app's notations.

Tests: `web/tests/positions.json`, to which both readers are held, and the case `map/half_position_is_a_place`.
