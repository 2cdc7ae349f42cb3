# A burst among fifty on one lossy channel does not drain

**Fixed.** Swarm seed 148. Loss. Found by the swarm, once stuck seeds had to drain.

## How it showed

It was still jammed after five minutes.

## Cause and fix

Those of [the collapse](../network-budget.md#the-second-attempt). It now drains after about 200 s, which is still very late (K94).

## Test

`simulated::a_burst_among_fifty_on_one_lossy_channel_drains_in_five_minutes`.
