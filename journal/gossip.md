# Gossip: how a member finds what it has missed

**Partly overturned.** [The overlay](overlay.md) has replaced partners, the first survey, hails and scans, and [the network layer](network-layer.md) has replaced that. The figures and mistakes here are kept.

## The problem

The first design had every member of a group keep in touch with every other, by calls, ties, musters and repair, each with its own retries. A node held
200 to 260 sessions, a heal found 65,000 pairs again, and an idle node sent 510 bytes a second. Each of those loops had been added for a failing
seed, and each answered silence by sending more. On `channel.toml` that filled the air for good, with no fault at all.

## What we built

Three parts, of which none retries by itself. [The protocol](../docs/spec/sync.md#8-anti-entropy) has their rules.

| part | decides | in place of |
|---|---|---|
| partners | With whom to compare: a walk along a ring, past those who are silent. | calls, ties and the modes for small, large and sited groups |
| [gossip](../crates/tidewater-core/src/group/mesh/gossip.rs) | When to say hello, from what each peer was last told. | the timers of each of those |
| [the asker](../crates/tidewater-core/src/group/mesh/asker.rs) | Whom to ask for what, and when to ask another. | a retry loop for each kind of request |

A hello only says what its sender has. All data is then asked for, so a receiver that is slow or behind a full link is sent less.

**Why a ring, and not random partners.** Random partners join a group with high probability, but the promise is for every member who can be reached, on
meshes in which two camps touch at one pair. A walk that passes over the silent gives a reason why that pair is found. Three shortcuts by hash then make it quick.
We did not build random partners, so this is an argument and no measurement.

## What we tried

All figures are simulated, on seed 1. Most changes were made one after another, so each row includes those above it.

| change | why | what it did |
|---|---|---|
| Tell every partner of every change at once. | The simplest rule. | A change cost about seven hellos for each node, and in steady chat the tally is always changing. |
| Only what had to be fetched is a rumour. What was pushed is compared in rounds that slow down, as in Trickle. | The push has told nearly everyone already. | Kept. `main.toml` sends 1.77 times its floor, where the first design sent 1.75. |
| Damp the rumours of fetched messages too, and compare messages every 12 s, not 6. | Under overload all messages are fetched, so all were rumours. | Kept. `rush.toml` meets its targets. The price is that a message which the push misses waits longer. |
| A node's groups take turns to check in: every 15 s, and then every 40. | An idle node must still notice a peer who came back empty. | With the [slower probes](paths.md#what-a-partition-costs), idling fell from 392 to 198 and then 108 bytes a second. |
| Of two whose tallies differ, the one with fewer messages asks first. | The other would list shelves only to find that it lacks nothing. | Kept. The other asks after 3 s, if they still differ. |
| A member who is removed greets everyone, to learn whether it is true. | It seemed harmless. | Everyone fetched from it, across the thinnest link. Now only the ring's own links fetch from another place. |

**Dead relays.** With few partners, a member who seldom writes does not learn that its relays have died, and its first message waits for a timeout or two. So once any member
falls silent, a large group tries its relays. That doubled the cost of `idle.toml`, from 134 to 265 bytes a second, so it is now done only where there has been a message in the last ten minutes.

## Wrong guesses

- We took a hello for cheap, and told everything at once. It is cheap only while it is rare.
- We took anti-entropy for a quiet safety net under the push. On a full link it is most of the traffic: the push gives up after 5 s, and all that
  remains is decided by who asks whom.

## What it cost

- **`harsh.toml` is slower.** Its p99 rose from 2.2 s to 5 or more. A lost copy used to be retried and detoured at once, which is also what jammed a full channel. Now it waits for budget,
  or for a round. We have not measured how much is owed to each.
- **A large group on a sparse mesh** is found by a scan, which takes longer than all pairs did. [The swarm](swarm.md) has the seeds that are late.
- "In reach" is no longer known for free. It is asked for while someone looks.
