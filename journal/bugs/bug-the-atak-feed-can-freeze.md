# A deleted group froze the ATAK feed

**Fixed.** F7, C5. Wrong answer. Found by outside tests of the clients and of outside formats.

Once one of a feed's groups was deleted, ATAK kept withdrawn markers and got no new ones, since that group's error discarded each whole look at the maps.

The feed now reads only the groups that the node still lists, so a deleted one's markers come off. It costs two more local requests every 2 s.

Test: the case `atak/atak_feed_freezes`.
