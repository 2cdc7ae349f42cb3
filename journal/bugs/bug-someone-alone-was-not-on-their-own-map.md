# Someone who was alone in a group was not on their own map

**Fixed.** I234. Wrong answer. An outside test of real work had seen it once.

A node's own position came on its map only as it was sent, and none is sent before a member has answered. The only member's map now has the position as it was given. One who is merely cut off still sees only what has gone out.

Test: `map::someone_who_is_alone_in_a_group_is_on_their_own_map_until_they_hide`.
