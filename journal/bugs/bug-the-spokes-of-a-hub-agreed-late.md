# The spokes of a hub agreed late

**Fixed.** Lateness. I701. Found by the kept scenario `hub-full-of-relayed-handshakes`.

Where 71 members each hear only two hubs of 256 kbit/s, one of them missed the ten seconds on 5 of 16 seeds, and on the scenario's own.
[The causes and the fix](../network-spokes.md) have a page of their own. That scenario is the test. It is still late on some other seeds, which is K103.
