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

The eighth row had **81 of 300 small swarm seeds fail**, since it took plain loss for a jam. The ninth, *the harsher brake*, mended that, but `harsh.toml` then collapsed, with 58,101.
It left only 17 readings unshown in the whole far-clinic, but **that was luck, on the seed that it was tuned on**. It is no cure, and at best halves what is left:

| readings never shown | far-clinic | at half size, seeds 1, 2 and 3 |
|---|---|---|
| the harsher brake | 17 on seed 1; 8,477 and 8,348 on seeds 2 and 3 | 927; 823; 124 |
| the brake as it is | 19,586 on seed 31 | 839; 5,178; 1,284 |
| with the harsher one's signs and level put back | | 985; 1,713 |
| with all five parts of the next table put back | | 2,176; 1,474 |
| that, and no sender asks its neighbours whom they hear | | 4,738; 4,838 |

Half size is `scenarios/jams/small-clinic.toml` with far-clinic's length and later events, and every number of people and of messages halved.
This is all that the two brakes differ in. The pace, the prizes, the easing, the limit by pairs and the rests between hellos are the same.

| part | the harsher brake | as it is |
|---|---|---|
| signs (`Record::on_answer`, `Governor::lateness`, `Path::witness`) | Every flight that lands is judged by its own age, every opening too. Anyone's answer counts, and a peer's own round trip excuses nothing. | Only timed acks count. An older flight's age counts only if the ack met a queue. A repeated opening is left out behind a deep queue. Strangers don't count, and up to 400 ms is a peer's own distance. |
| level (`Brake::on_sign`, `on_no_queue`) | One sign sets the gap to its lateness, a step goes on top of that, and steps go on to 16 s. Any level over 1 is a jam. Only time and won bets lower it. | It takes a queue, and two witnesses for a jam or a gap over 2 s. Steps end at twice the lateness, or 10 ms a person. An answer that met no queue takes off a level. |
| what is no bet (`Outbox::has_needed`) | Frames with no token, of over 8 bytes. | Those of over 1 byte, and keys. |
| surveys (`Overlay`) | A group is large from 25. A silence must last 20 ms for every member. An echo prolongs a pass by half its trip. | Large from 37. The first 72 members are left out until there has been a jam. Two round trips are taken off the echo's. |
| the search for a senior (`Survey::poll`) | Until the first echo, a large group's junior waits 50 ms for each sounding, up to 2 s. Passes double. Second opinions spread with the size over 48. | It waits 0.26 ms. Passes grow fourfold. They spread over 3 s. |

Taking back the witnesses alone gave 1,226 to 3,822, and taking back the letting go gave nothing. Nor did slower searches for a senior.

**To try next.** Judge by five seeds or more, since one run proves nothing here.

- Have a backlog cross once. [On a thin pipe](bug-a-backlog-crosses-a-thin-pipe-many-times.md) dozens of members each fetch it, and the brake lets answers pass.
- Use the harsher level only while `has_met_deep_queue` holds with a lateness of seconds, and see that `harsh.toml` never gets there. Expect a factor of two.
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
