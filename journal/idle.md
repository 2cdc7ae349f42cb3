# Idling: what does it cost to stay ready?

**Overturned by [gossip](gossip.md).** A group in which nothing happens is now silent, a node's groups take turns to check in, and the search for lost peers has one allowance for the
whole node. We learned that most of the cost of idling was that search, and not the hellos that we had set out to shrink.

Nods were built and never shipped; [bare knocks](#bare-knocks-taken-alone) were. Both are in the history, in the commit "Knock with a bare index, and nod in place of hello in a group
at rest". [The last section](#why-it-was-taken-out) says why.

## The problem

`scenarios/idle.toml` may cost a node 150 bytes a second, with 28 bytes of header for each datagram. It cost 287. Nobody talks in it,
but it is split for 110 of its 150 s, and one side refreshes two keys in a group of 200. All figures here are simulated, with seed 1, and
unless they say otherwise from the code at 6292513.

## Where the bytes went

Every datagram was logged with its kind as it left. In bytes a second a node, over the whole run:

| kind | before | with bare knocks and nods |
|---|---|---|
| knocks | 66 | 44 |
| hellos, sent for the first time | 63 | 19 |
| nods | | 9 |
| acks | 30 | 10 |
| finding out that a peer is lost: pings 30, repeated hellos 18 | 48 | 9 |
| probes and sweeps for lost peers, with their handshakes | 33 | 29 |
| other handshakes | 11 | 11 |
| pings to peers who answer, and `Reaches` | 6 | 1 |
| the two refreshes, pushed and then fetched at the heal | 30 | 29 |
| the survey | 0 | 0 |
| **all** | **287** | **162** |

The five seconds after the heal were 75 of the 287. The surprise was that a hello's size hardly matters. One that goes to the other side of the
split is sent three times and followed by a dozen pings, about a kilobyte, to learn something that a group with no news has no
use for. At the heal every peer who was so lost is found, and greeted in every group. Those hellos seek the peers who have not been found
yet, so their receivers take themselves for bridges, and greet everyone.

## Options

A knock was an empty sealed datagram, of 50 bytes on the air. All it asks is whether the session is known, and the answer to that is
not authenticated either. So it is now the bare index, 32 bytes, and goes as often as before. All rows below have that.

| a round's hello in a group at rest is | bytes a second | heal, ms |
|---|---|---|
| a digest, acknowledged | 248 | 688 |
| **a digest, unacknowledged (a *nod*), unless it seeks someone** | **162** | 965 |
| the same, at rest 8 s after news however quick the rounds are | 161 | 697 |
| the same, with one ping in flight to a silent peer in place of three | 158 | 751 |
| unacknowledged even if it seeks someone | 154 | 856 |
| the same, and a stranger is dialled only once | 151 | 1,041 |
| a nod always, seeking nobody | 152 | 768 |
| the same, at rest 30 round trips after news | 143 | 826 |

Not built: one digest for all the groups shared with a peer (nods are only 9 bytes a second), and nods that ride on knocks (at
most 5). Fewer knocks or probes would find a wiped node or a heal later.

## Why not the cheapest

The swarm's runs last 5 to 40 s, so its groups seldom rest. On 6,000 seeds from 5000000 the design at 151 failed 3 where 5 had failed, and
`settle_ms` had p99 4,904 and p99.9 7,239, against 4,790 and 7,581. That says little. So 600 of its files were stretched to ten times their
length, with a two-hundredth of the load. No promise broke and the distributions were alike, but in one run a message took 18 s to cross a cut.

A harder test followed: 194 runs of 600 s, with 5 to 18 members, 25% loss, a cut that one member spans, a message a minute and five restarts.

| the worst of each run | before | at 151 | at 162 |
|---|---|---|---|
| `shown_ms`, median | 1,539 | 2,303 | 1,973 |
| runs with `shown_ms` over 3 s | 63 | 79 | 63 |
| runs with `backlog_ms` over 10 s | 8 | 16 | 7 |

**Wrong guess: the ring leaves the idle rounds nothing to find.** Across a cut they are what brings some messages, so there they must not be lost.
A node that seeks anyone, or bridges, now says ordinary hellos. So does one that has heard no neighbour for three idle rounds, and
that is how it learns that they are gone. A stranger is still dialled only once.

What remains of the price: a split in a group at rest is noticed later, so the first message after it may have to find its way round. And a
lost nod is not repeated, so a difference that the push, the ring and the probes have all missed waits for another round.

## The target is missed

The chosen design was not run on that code in its last form; the row at 162 is the nearest. On the harder test it has 2,082, 66 and 5, and
three runs with a `shown_ms` over 10 s where there had been none.

Meanwhile large groups began to call for their missing members, and that swamped all of the above: 1,402 bytes a second without nods and
1,283 with them, at about aec71c5. With nods at 712a79e, where small groups also probe every lost member, it is 1,320, and the heal takes 891 ms.
Those two searches are where the rest has to come from. With nothing amiss, eight members at rest send under 58.

A 30 s version of `main.toml` did not change with the design at 151: p99 170 ms for 171, and 1.79 times the floor for 1.80.

## Why it was taken out

Nods halve what a quiet node sends, and still miss the target. And in the harder test they made the worst wait of the median run a
third longer, with three waits of over ten seconds where there had been none. The wait is what this system is judged by. The commit in
the history was tested on 712a79e, and only moved onto the later code. Bare knocks cost no time, and are worth taking by themselves.

The calls were then cut back, as [large meshes](large-meshes.md) tells. [Performance](../docs/performance.md) has the present figure.

## Bare knocks, taken alone

They took the simulated air of `idle.toml` from 42.9 to 40.8 MB, and its heal took 725 ms for 873 (one run each). That is still over three times the target.
Before them, in the quiet middle of the split, a node sent these bytes a second:

| probes of lost peers | openings to peers never met | knocks | finding out that more are lost | hellos and their acks |
|---|---|---|---|---|
| 165 | 70 | about 70 | 30 to 85 | 20 to 60 |

So half is the search for those behind the split, and that is what has a heal noticed within a second. We found no way to make it
cheaper that does not make it slower. A probe could be as bare as a knock, for 60 bytes a second less, but its answer would prove nothing, and cost a further round trip.
