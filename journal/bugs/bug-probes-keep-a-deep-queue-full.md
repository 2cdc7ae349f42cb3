# Soundings kept a deep queue full for good

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

26 nodes on one access point with a queue of 10 s. Fifteen minutes after the load, 527 readings were still not shown.

## Cause

Frames were held to 200 bytes a second, but soundings, knocks and searches went outside the window. They and their echoes were 78% of all datagrams. No echo came in time to count, so everyone kept surveying.

## Fix

Behind a queue, all three kinds of probe share a quarter of the pace.

## Cost

Under congestion a heal, or a wiped member, is found later.

## Tests

`draining::probes_do_not_keep_a_deep_queue_full` is the case that first showed it. It ends, but minutes late.

## Attempts to break it

A tester tried a queue of 10 s, once, on real processes. It held.
