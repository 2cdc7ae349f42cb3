# The browser's fix overrode a typed position

**Fixed.** F1. Wrong answer. Found by an outside test of typed input.

The app gave the node the browser's fix every 15 s, and the node sends only the last, every 30 s at most. So a typed position never left.

Typing now stops the browser's fixes, until "Use my GPS" is tapped or sharing is begun anew. The cost is that tap. The app still competes with `map here`.

Test: the case `map/typed_position_is_overridden`.
