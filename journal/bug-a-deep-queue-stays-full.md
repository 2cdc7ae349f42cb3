# A thin link with a queue of seconds stays full for minutes, though every node brakes

**Open.** Hang.

## How it showed

`scenarios/far-clinic.toml`. [The brake](bug-a-thin-link-stayed-jammed.md) leaves about 20,000 readings unshown when the run ends. `short-queues.toml` shows everything, but agrees 40 s after its load, and some message was never called saved.

## Cause

An answer takes 16 s to come back, and until then a jam looks like a cut. A node has sent each silent peer about eight datagrams by that time. One survey's claim is enough to begin it: the link went
from 40% full to 260% within two seconds. On a routed mesh each subnet becomes a place, each gateway deals with each other, and every claim is pushed to everyone and changes every hello.
Later the link stays at 100 to 150%, of which answers with backlog are about a tenth. Members who move or restart add bursts of handshakes, each more than the link carries for five seconds.

## What was tried

These are readings never shown, on far-clinic with half the people and half the link, seeds 1 and 2. Runs differ by a factor of ten, so few single rows prove much.

| change | never shown |
|---|---|
| a mild brake: late from 0.7 s, a prize of 1.5, gaps of up to 4 s | 3,098 |
| late from 0.2 s, a prize of 1.2, gaps of up to 16 s, answers exempt, nobody newly missing | 15; 123 |
| that, with answers braked too | 510; 223 |
| with all frames but digests exempt | 61; 49 |
| with longer waits between retries and pings | 185; 271 |
| with four times the lanes' least pace | 506; 156 |
| with surveys that may call members missing | 552; 70 |
| with rarer hellos, or with three bets at once in place of eight (both kept) | 8; 7 and 5; 10 |
| with a prize that allows for calm loss, and a limit by the size of the crowd | 927 |
| without the wait for a silence to last | 4,113 |
| as it is now, on newer code | 3,749 |

The eighth row had **81 of 300 small swarm seeds fail**, since it took plain loss for a jam. The ninth mended that, and left only 17 readings unshown in the whole far-clinic, but `harsh.toml` then collapsed, with 58,101.
So the brake now wants a queue and two witnesses, lets go when an answer meets no queue, and stops at a gap that fits the crowd. We did not find which of those, or of the other changes to the core in between,
lost that gain. Taking back the witnesses gave 1,226 to 3,822. Taking back the letting go gave nothing. Slower searches for a senior, and second opinions spread over longer, gave nothing.

**To try next.**

- Find that difference. The version that did well had `JAM_LEVEL` count after one sign from anyone, called groups large from 24, and waited 20 ms for every member before any survey.
- Tell near peers of a jam, so that each need not wait 16 s for its own sign.
- Give each peer a timeout of at least its last lateness, and double the wait between openings.
- Do not push a claim to other places, and leave places out of the digest that hellos compare.
- On a routed mesh, take each subnet for a place with no survey, and let one gateway speak for all that are near each other.
- Stop giving a duty to one carrier after another when all are behind the same link.

## Cost

None beyond the brake's.

## Tests

`jams::known_issue_a_thin_link_with_a_queue_of_seconds_drains_in_ten`.

## Attempts to break it

None yet.
