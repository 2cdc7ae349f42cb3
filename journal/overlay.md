# The overlay: one member measures, and tells the rest

**Overturned by [the network layer](network-layer.md).** Gateways gave way to [heads and trunks](network-map.md), and their word on the missing to [musters and sweeps](network-finding.md).

This replaces the ring of partners in [gossip](gossip.md), the survey in [place](place.md), and the hails and scans in [sparse meshes](sparse-meshes.md).
All figures are simulated. A range is the least and the most of several seeds.

## The problem

Every member found out for itself who was gone or far away. A partition of a group of 280 was therefore measured by thousands of pairs, with handshakes, retries and searches
through relays, all across the thinnest link. The p99 on sites was 7 to 34 s, and near-pipe broke a promise on most seeds. The search had five paces, each added for one failing seed.

## What we built

One member of each place, its gateway, sounds the group with four-byte probes that need no session. It pushes a claim: who is near, and who is missing.
A side of a partition is then just another place. Rumours follow a tree within a place, and cross between places once. The old ring remains as a slow safety net, so a gateway that lies costs seconds and no answer.

| p99, and slowest heal, in seconds | partners | first overlay |
|---|---|---|
| sites | 7-34 | 0.33-0.8, heal 1.7-2.1 |
| bridged | 4.6-8.6 | 0.8-1.2, heal 1.8-2.7 |
| channel | 2.3-5.2 | 0.8-2.0, heal 2.8-3.7 |
| slow | 2.6-5.2 | 1.2-1.4 |
| harsh, cut to 85 s, 16 seeds | 4.9-8.2, heal 5.4-10.5; one broke the ten seconds | **6.1-15.8, heal 6.0-14.0; six broke them** |

## Why harsh got worse

We first tried a dozen timings on twelve seeds each. None moved it. Then we turned off the window and the retry budget altogether, and its p99 was still 4.3 s at best, so congestion control was not the cause.
Counting the drops at each radio found it in a minute.

1. **Everyone helped one member.** A survey missed one of 200 by chance. All 199 others then heard it, made it a link, and sent it a copy of everything: 190 KB/s to a radio of 32.
   Now they only greet it, and it asks one of them for a link. Its gateway takes the claim back at the first echo.
2. **The two sides stayed two places** for 20 s after a heal, because each gateway was so busy that it seemed far away to the other. Now those who went missing from a place are taken back without a survey.
3. **Newcomers fetched 28 KB from the gateway,** which has the least air to spare. Now their neighbour by ID greets them.

After these, two of eleven seeds broke the ten seconds. Those that we traced were a newcomer still fetching its ledger.

## Wrong guesses

- **That a node should look for a relay to any peer who falls silent,** as it used to, if only one or two have. In a large group everyone has just one or two at first. About 25 pairs found paths across sites' pipes, and kept them. Only a node with few peers does so now.
- **That one returning peer should clear all suspicion.** near-pipe's median p99 went from 0.4 to 3.1 s.
- **That a longer first timeout would spare a thin pipe.** It changed little. The pipe was full of hellos to former members, which every member sent. Now two in each place do, until the keys are calm.
- **That a survey is too small to need a limit.** Twenty nodes on one slow access point each took a queue for a partition, and their soundings alone filled it. A survey now pays in time for each sounding that brings no echo.
  That bounds the cost, but the swarm failed as often with it as without (109 and 98 of 4,400).
- **That the slowest 1% were the heals.** On channel, blackout and sites they were the first seconds of the run, while those who had just joined were still [listening](listening.md).
  A newcomer has forgotten nothing, so four answers now do for it. The median p99 went from 1.56 to 0.71 s on channel, from 0.75 to 0.20 on blackout, and from 1.21 to 0.44 on sites.
- **That a thin link shows in the round trip.** With every delay drawn anew between a tenth and 1.2 times, it often did not. sites then had a median p99 of 42 s, and near-pipe broke the ten seconds on five of eight seeds.
  Such a link shows only while it is full, so a deep queue that only some members meet now makes them far for half an hour. That gave 2.9 s, and four of twelve. It is better, and not yet good.

## What is left

**A storm is slower than it was with partners.** When 60 updates collide at a heal, each member fetches the ledger about thirteen times as it grows, and the gateway is still asking stale leads a second after it has everything.
On a short storm of 480 members, the median heal of six to eleven seeds was 2.95 s. We tried four things, and kept none.

| change | median heal, s |
|---|---|
| Tell rumours only towards the root, whose commit then brings them to all | 3.06 |
| Let the root commit first | 2.88 |
| Stop waiting for leads that have brought nothing for three round trips | 3.00 |
| That, with one round trip, and leaves fetched beside the ledger | 2.63 |

After a team roams, the handshakes fill its new access point for two or three seconds. If a gateway sits there, a whole camp waits. That is the slowest 1% on camps.
