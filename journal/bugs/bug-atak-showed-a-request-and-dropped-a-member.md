# The feed for ATAK showed a request, and took off another feed's member

**Fixed.** U9, U10. Wrong answer. Found by an outside test of the clients and connectors.

A group that had been deleted, and to which a stranger added the user again, was fed with its markers. The feed now passes over a request.

With two feeds, someone who hid from one group was deleted from ATAK though the other showed him, since both used one ID. A member's ID now ends in a hash of the feed's groups. The cost: ATAK shows him once for each feed.

Tests: the cases `atak/atak_shows_a_request` and `atak/atak_feed_deletes_member_of_other_feed`.
