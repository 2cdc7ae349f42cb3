# When a jammer stops, the members of a large mesh now and then flood their own radios

**Open.** Lateness.

## How it showed

In `scenarios/blackout.toml`, simulated, seed 7001, agreement took 12.5 s after the jammer stopped. Nothing was lost, and everything was shown.

| seed 7001 | settled in, s | p99, s | air, MB |
|---|--:|--:|--:|
| with [the brake](bug-a-thin-link-stayed-jammed.md) | 12.5 | 4.8 | 591 |
| older code, with no brake | 3.3 | 0.19 | 156 |
| slightly newer code, with the brake off | 1.2 | 0.22 | 165 |

Seeds 7002 to 7004 held with the brake, with a p99 of 0.20 to 0.24 s.

## Cause

Not found. All of the excess came after the jammer, and 434 MB of the whole were first sends, of 750 bytes on average. So it is probably backlog that is fetched many times,
as [on a thin pipe](bug-a-backlog-crosses-a-thin-pipe-many-times.md). Any change gives a seed another run, so the table does not prove that the brake is to blame.

## What was tried

The jammer alone, among half the people, did not show it on three seeds. Nor did that with a quarter of the radio and twice the chat, on one.

**To try next.** Run ten seeds with the brake on and off, and count the frames of a bad one by kind, from 95 to 112 s. A bad run takes several times as long to simulate.

## Cost

None.

## Tests

`jams::known_issue_hundreds_agree_in_ten_seconds_after_a_jammer_stops` plays that seed, and takes minutes, since no cheap case is known. Any change to the network may let it pass by chance: then look for another seed before calling this fixed.

## Attempts to break it

None yet.
