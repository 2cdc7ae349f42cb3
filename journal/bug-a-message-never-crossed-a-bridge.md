# A saved message never crossed a bridge that may not read it

**Fixed.** Loss.

## How it showed

Two camps were joined by one member, whom the message's epoch did not list. The far camp still lacked it after half an hour, in 3 seeds of 40, and in swarm seed 771002886.

## Cause

A lead whose peer was *missing* was dropped, for a bridge to bring the same. But a bridge carries only what it may read.

## Fix

A lead for messages waits for the bridges, and is then followed all the same.

## Cost

A message may cross a thin link more than once.

## Tests

`carriers::a_saved_message_reaches_a_camp_whose_bridge_may_not_read_it` showed it, and passes now, as does `scenarios/regressions/four-nodes-and-a-bridge-that-may-not-read.toml`.
So does `draining::a_message_that_no_bridge_may_read_is_fetched_from_a_member_who_is_missing`.

## Attempts to break it

None yet.
