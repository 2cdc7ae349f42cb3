# Jitter hides a thin link, and the wrong map jams it

**Open.** Late. I1100. Found by an outside test.

## How it showed

Bridged fields jammed with no fault at all, with a p99 of 42 to 111 s. With labels, or without jitter, they took 1.4 to 4.8 s.

## Cause

The survey sorts by mean round trips, which can't show a few milliseconds under tens of jitter. Each item then crosses the link for every reader. The surveys that would mend the map wait for calm.

## Fix

[A patch](../floors.md) is ready, but for some seeded tests that it turns red.

## Test

`places::known_issue_thin_links_are_found_that_add_far_less_to_a_round_trip_than_jitter_does` and `places::known_issue_a_map_that_has_become_wrong_is_mended_in_the_jam_that_it_makes`.
