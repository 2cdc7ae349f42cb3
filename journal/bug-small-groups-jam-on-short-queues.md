# Two dozen members on one thin channel with a short queue can jam for minutes

**Open.** Hang.

## How it showed

About one small swarm seed in 300 is stuck a minute after its load. `scenarios/jams/short-queue-is-taken-for-distance.toml` is one, and took 400 s.

On real processes, [the profile `thin`](promise-checks.md#7619206) looks the same. With two dozen members on 256 kbit/s and a queue of 0.5 s, seeds 301, 302 and 303 took up to 62.4, 41.4 and 12.6 s to agree.
In seed 301 the channel dropped over half of all datagrams at its worst.

## Cause

A full short queue has a steady delay, which is taken for distance within 30 s, and loss is counted only when an answer comes. Retries were 35% of the air, and only 4% was news to its receiver.

## What was tried

One pace for all datagrams, rationed hellos and longer waits gained little on fresh seeds. [The brake](bug-a-thin-link-stayed-jammed.md) at full strength made 81 of 300 seeds fail in place of one,
since a small group on a lossy link looks just the same. So it is off below 15 people, and leaves two dozen six bets a second each. Nothing else was tried.
The brake has since learned to want a queue, so a lower `UNBRAKED_CROWD` is worth measuring again. After that: fewer hellos, and commit turns that stretch with the round trip.

## Cost

None.

## Tests

`jams::known_issue_a_channel_with_a_short_queue_drains_in_a_minute`.

## Attempts to break it

None yet.
