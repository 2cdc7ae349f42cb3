# Place: sparing the thin links

**Overturned** by [the overlay](overlay.md), and that by [the network's map](network-map.md). The figures and mistakes here are kept.

## The problem

Relays were picked by ID, so a message to 40 people in two camps crossed the link between them 23 times. The first design had a mode for sites, which
took a long round trip for a pipe. It never saw a pipe that adds no delay, and `near-pipe.toml` jammed with 11,945 readings never shown.

## Learning place

All figures are simulated, on seed 1 unless others are named.

| evidence | cost | what it misses |
|---|---|---|
| The subnet in a member's profile. | None: every member has it already. | A flat mesh, such as Yggdrasil or one bridged network, and any link between subnets that is thinner than the others. |
| Each node sorts its own round trips. | None, but no two nodes agree, so they can't share a gateway or a ring. | That was the first design. |
| **A survey**: one member measures, and gives those who are near it a label, which gossip spreads. | A few pings of the group, by one member for each place. | A link that is thin, but neither slow nor queued. |

A place is the label and then the subnet, so we use the first and the last together. A technician can't name a site yet, and hop counts are not used.

**The first survey ran away.** On `channel.toml`, which has one place, a queue made everyone seem far. Each node surveyed, which lengthened the queue, and each
new label was news for gossip. The run sent 10.7 times its floor and left messages unshown. Three rules ended that: a survey goes on only if the near ones still answer
promptly; each makes the next wait twice as long; and only the first twelve by ID begin at once. The same run then sent 3.0 times its floor.

## Crossing

| who sends across | p99 on `near-pipe.toml` | why |
|---|---|---|
| Each sender sends one copy to each other place. | 52 s | One copy is cheap, but every sender first needs a session across, and has its own window. Handshakes filled the pipe. |
| One gateway for each place sends all. | 6 s | One flow, which its governor can pace. But anti-entropy still fetched the backlog across once for each member. |
| **And only the ring's own links fetch from another place.** | 1.4 to 7.9 s, over several commits | What is missing crosses once or twice, and the rest get it from a neighbour. |

A gateway costs one more hop, and a delay when it dies. It is used only where there are labels.

## What is left

**`sites.toml` is worse than in the first design**, whose p99 was 0.5 to 1.8 s. [docs/performance.md](../docs/performance.md) has the present figures. The cause is traced:

1. While the group is set up, west and east hear each other directly and quickly, and are rightly given one label.
2. Then the cut between them appears. It takes 4 to 5 s until a survey parts them.
3. Meanwhile some two hundred members each look for a relayed way to those whom they have lost. Their probes and handshakes cross both pipes, and fill them.
4. A full pipe drains slowly, and a survey rightly distrusts what it measures there.

We have since left that search to the gateways wherever a quarter of a large group is silent. Its p99 on seeds 1 to 3 went from 9, 34 and 6 s to 6, 10 and 9, and on five new seeds it is 10 to 31 s. The class of fault remains: a label is a
belief about the past, and what is sent on a stale one is paced by each sender alone. A limit at the relay, for each next hop, is what we would try next.

`camps.toml` keeps its promises now, but asks 6 to 8 times the floor of an access point and 31 to 53 times that of an uplink, where the targets are 4 and 6.
