# After a split, a single pair that came into reach took up to a minute

**Partly fixed.** Lateness. Found by the review of cd740aa.

## How it showed

With no caps, the halves of a group of 12 took 11 to 34 s to agree through one pair, and those of 72 up to 60 s. A heal that joined everyone took 0.6 s.

## Cause

Each lap of a sweep took four times as long as the last, down to one sounding in 2 s. The member who heard an echo then [waited for its gateway](bug-each-hop-of-a-chain-waits.md).

## Fix

A lap stays at 3 s while there is room. Under congestion the old pace returns, and with it the bug, since soundings must never feed a jam.

## Cost

11 bytes a second from each member for each who is missing, for as long as they are: 2.7 kB a second in an even split of 500.

## Tests

`ten_seconds::one_pair_joins_the_halves_of_12_after_a_quarter_of_an_hour` and the three like it, for 24, 72 and 200, are the cases that first showed it. They take under 6 s.
On real processes the profile `thread` of [the check of the promises](../promise-checks.md) held on seeds 24001 to 24005, in under 4 s.

## Attempts to break it

None yet.
