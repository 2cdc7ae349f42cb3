# The browser's fix overrode a typed position

**Fixed.** F1. Wrong answer. Found by an outside test of typed input.

The app gave the node the browser's fix every 15 s, and the node sends only the last, every 30 s at most. So a typed position never left.

Typing now stops the browser's fixes, until "Use my GPS" is tapped or sharing is begun anew. The cost is that tap.

The node now tells the app the latest location that it has. If that has no accuracy, it was typed or came from `map here`, and the browser's fixes stop in the same way.

H1: after the first fix, a typed position did not reach a group with which the user then began to share. That dialog now shows it, and gives it again. To have the node copy it would tell a group of a place from before the user's yes. The case is `map/typed_then_second_group`.

Tests: `web/tests/map.test.js`, and the case `map/typed_position_is_overridden`.
