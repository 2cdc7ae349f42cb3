# The ATAK feed can freeze

**Open.** C5, F7. Wrong answer. Found by an outside test of the clients.

## How it shows

Start it again.

## Likely cause

The feed does not outlast a deleted group.

## Test

The case `atak/atak_feed_freezes`.
