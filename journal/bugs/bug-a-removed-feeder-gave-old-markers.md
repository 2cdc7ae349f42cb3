# A removed member's feed gave old markers as current

**Fixed.** I230. Wrong answer. An outside test of outside formats had seen it once.

Nobody tells someone who is out that a marker has come off, so their feed for ATAK went on showing it. The feed, `map show` and the exports now begin such a marker's name with "(MAY NO LONGER HOLD)", as for someone who is back.

Test: the case `atak/removed_feeder_gives_old_markers`.
