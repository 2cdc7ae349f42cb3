# A former member's map was sure of its markers

**Fixed.** I333. Wrong answer. Found by an outside test of the clients.

## How it showed

A node was removed, and a marker was then taken off. Its feed for ATAK and its map went on giving that as current.

## Cause

Only a node that was back doubted its markers. [The first fix](bug-a-removed-feeder-gave-old-markers.md) marked them in the feed and the exports, and so missed the app and the route `map`.

## Fix

The core calls all markers unconfirmed while the node reads nothing new: it is out, refused or stranded. Every client goes by that.

## Cost

None.

## Tests

The cases `map/former_member_is_sure_of_a_marker` and `atak/removed_feeder_gives_old_markers`. Neither is refused or stranded.
