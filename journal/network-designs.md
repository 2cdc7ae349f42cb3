# Four designs for the network layer

## The problem

Of 100 field networks that [`fields.py`](../scenarios/fields.py) drew, each with five times the room that its chat needs, the first network layer broke a promise on 21 and left readings
unshown on 15. Each node and group spent a shared channel for itself. A trial in the real core is slow to write and to run, so designs were tried on
[a model](../prototypes/meshlab/README.md) without cryptography or disks. All figures are simulated, on seeds that nothing was tuned on. The model is [the kinder judge](../prototypes/meshlab/bench/README.md#where-it-differs-from-the-drill).

## The options

| design | idea | lines | gains | fails |
|---|---|--:|---|---|
| [backbone](network-designs/backbone.md) | One tree for each node, with trunks between places and a directory at its root | 5,050 | The quickest on a few thin links: far-clinic in 0.25 s | city leaves 323,469 readings unshown, since the top hubs carry everything. A pipe that adds no delay is missed. Anyone can become root |
| [direct](network-designs/direct.md) | No sessions or roles. Only members carry, and a place is paced | 4,104 | It scales: city's p99 is 0.56 s | It collapses where a short queue passes for a lossy radio |
| [hardened](network-designs/hardened.md) | `direct`, with probes before repeats, one brake and a census | 5,620 | It holds 83 of 100 fields | 100 sites in series: 127 s |
| [trunked](network-designs/trunked.md) | `hardened`, with a map of each group's places, detours and a sieve | 6,660 | 100 sites in series: 0.41 s | Heals behind thin links in series, and places that have to be measured |

The three last contenders, side by side:

| | trunked | hardened | backbone |
|---|--:|--:|--:|
| 100 fields from 880000: held, late, stuck | 89, 9, 2 | 83, 14, 3 | 64, 15, 21 |
| their median p99 | 2.0 s | 2.9 s | 4.6 s |
| their air over the floor | 2.58 | 2.56 | 4.13 |
| valleys, 100 sites in chains of five: runs that held; p99 | 6 of 6; 0.41 s | 0 of 6; 127 s | 0 of 4; 168 s |
| far-clinic: p99 | 0.91 s | 2.2 s | 0.25 s |
| town, a fifth of city: p99 | 0.21 s | 0.60 s | not run |

## Why `trunked`

It holds the most fields, and is the only one that carries 100 sites. It loses to `backbone` where thin links are few, but that collapses at the size that is needed, and trusts carriers who are no members.
Switched off one at a time, its detours gain most on fields (1.98 to 1.63 s), and its map on 100 sites (47 to 1.4 s at the worst one). Three of its mechanisms showed no clear gain.
All 24 routed fields held, and all 11 failures were where places had to be measured. So a real node should [read its place](surroundings.md) first.

## Wrong guesses

- **That budgets alone stop a collapse.** An estimate of the queue is needed too.
- **That no roles are needed.** Shared air wants one steady relay for each place.
- **That thin links need a gateway, for priority.** With backlog made free, the p99 only fell from 3.4 to 3.1 s. Second copies and small datagrams mattered more.
- **That one tree can carry everything.** Its hubs are ordinary nodes.
- **That calling everyone finds a single link across a split.** It does, and then far-clinic broke in six runs of six. None of the four has solved that.

Each design's page has the rest of what failed. [The network layer](network-layer.md) tells of the port into the core.
