# After a heal a backlog crosses a thin pipe dozens of times, and a guest's keys wait for the brake

**Open.** Lateness.

## How it showed

In `scenarios/near-pipe.toml`, seed 4102, the heal settled after 27 s. Three guests of small groups waited over ten seconds for their keys. Nothing was lost, and everything was shown.
With [the brake](bug-a-thin-link-stayed-jammed.md), 2 of 9 runs missed the ten seconds: that seed, and one with other delays. Without it, seeds 4101 to 4106 held. All figures here are simulated.

## Cause

The pipe really is full. For 30 s after the heal it is offered 100 to 250% of what it carries, and half of that is large datagrams.

1. The large group's two places took 12 to 14 s to map each other whole. Their surveys ran in the jam.
2. Once their wait for the bridges was over, 61 members fetched that backlog across the pipe, in 72 answers of 610 KB in all. The brake lets answers pass, so only the windows held them back.
3. The brake held back the rest, with gaps of up to 5 s, where the queue is half a second. A guest's request for keys passes it only until one datagram to that peer times out. Then it is a bet like any other.
   One guest's request was dropped by the queue at 80.4 s, and the guest had no keys until 90.2 s.

## What was tried

| change | seed 4102 settles in, s | `small-pipe.toml`: late, of seeds 11 to 26 |
|---|--:|--:|
| none | 27 | 12 |
| keys are no bet until their peer is silent | 11 | |
| a request for keys is no bet until its peer is down | 11 | |
| both | | 14 |
| in a jam, any but a bridge puts off fetching from another place by 5 to 45 s, by lot | 12 | |
| all three | 8, but one guest was still late | 13 |

Each helped the seed that it was made for. Together they gained nothing on other seeds, so none was kept.

**To try next.** Fetch from another place only when nobody of one's own has gained anything for a while, and let the bridges' own fetch go first.

## Cost

None beyond the brake's.

## Tests

`jams::known_issue_members_agree_in_ten_seconds_while_a_backlog_crosses_a_thin_pipe` runs `scenarios/jams/small-pipe.toml`. That is harder than near-pipe: before the brake it was late too, on 4 seeds of 4.

## Attempts to break it

None yet.
