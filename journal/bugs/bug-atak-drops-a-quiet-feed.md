# ATAK drops a quiet feed

**Open.** F3. Hang. Found by an outside test of typed input, files and formats.

## How it shows

Connect it again.

## Likely cause

The feed says nothing while the map does not change.

## Test

The case `atak/atak_quiet_feed_is_dropped`.
