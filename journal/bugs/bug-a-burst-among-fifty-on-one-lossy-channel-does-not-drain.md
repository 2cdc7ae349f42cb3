# A burst among fifty on one lossy channel does not drain

**Open.** Swarm seed 148. Loss. Found by the swarm, once stuck seeds had to drain.

## How it shows

It is still jammed after five minutes.

## Likely cause

Not traced. It may be the collapse of K1.

## Test

`simulated::known_issue_a_burst_among_fifty_on_one_lossy_channel_drains_in_five_minutes`.
