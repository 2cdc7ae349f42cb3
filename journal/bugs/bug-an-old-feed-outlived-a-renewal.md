# A feed of 0.2.0 outlived a renewal

**Fixed.** I345. Leak. Found by an outside test of the operator's tools.

The steps of an upgrade stopped only the node. A `map atak` of 0.2.0 went on beside the new one, and does not look for a renewal, so the old package still read it.

The steps now stop it too. The old program can't be changed, and is to the node like any client with the token.

**Fix.** It reads `api.json` before each look, and gives up on one that it can't parse. From the first `--renew` on, that file has its `ticket` in a list. The manual has always said that a client needs none.

| option | |
|---|---|
| A new token | Not built. The old feed reads it from that file, and scripts that keep theirs would be shut out |
| Refuse the old program's user agent | Not built. It is its library's, which other clients share |
| An unreadable `api.json` from the upgrade on | Not built. An old feed would stand still though nobody had renewed, and its markers would look fresh |
| **The same from a renewal on** | Chosen |

**Cost.** No command of an earlier release finds that node any more, a running `map here` included. The old feed goes on serving what it had read before the renewal, until it is stopped.

**Test.** The case `upgrades/old_feed_outlives_a_renewal`, which failed before.
