# A way that grew 20 ms longer was taken for a full buffer

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

No link had a cap. The delay went from 60 to 80 ms as 23% loss began. Every node held itself to about 1 kB a second, and the run took 87 s.

## Cause

A delay of over half the noise could slow a lane, but only one of over the whole noise could turn out to be distance. One between the two stayed a queue.

## Fix

Whatever delay can slow a lane can also become distance.

## Cost

A buffer that is truly so short, and stays full, is taken for distance after 30 s.

## Tests

`draining::a_way_that_grows_a_little_longer_is_not_taken_for_a_full_buffer` is the case that first showed it, with a control. With this fix alone it took 12 s, so it can still be [late](bug-keys-wait-in-a-full-channel.md).

## Attempts to break it

A tester made a lossy way longer, once, on real processes. It held.
