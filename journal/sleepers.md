# Sleepers

## The problem

A node in a phone's browser runs only while its page is on the screen. The mesh gives its work to seniors, and takes a silent member for a fault.
We drilled members who are awake for 6 s in each minute ([`sleepers.toml`](../scenarios/sleepers.toml): 120 nodes, a group of 100 and 29 smaller ones).
With half of them asleep so, the p99 *between the others* went from 76 ms to 2.6 s, and with nine in ten to 7.2 s. No promise broke.

## Options

Simulated, on seed 1, which the design was tried on. Each cell has the others' p99 in ms, and the datagrams of all nodes in thousands.
*Flat* is the reference link in place of the cells. With everyone a sleeper there are no others, so that column has the p99 of those who were awake.

| | cells, half | flat, half | cells, 9 in 10 | flat, 9 in 10 | cells, all |
|---|---|---|---|---|---|
| Nobody sleeps | 76; 157 | 151; 180 | | | |
| They sleep, and the mesh is not told | 2,577; 206 | 172; 382 | 7,160; 209 | 318; 424 | 4,999; 152 |
| They rank last, and nothing else changes | 82; 187 | 168; 361 | 765; 173 | 276; 363 | 6,032; 152 |
| They are out of the ring and the push, and each follows one host | 72; 107 | 161; 126 | 980; 87 | 148; 96 | 766; 125 |
| **The same, and one greets its host as it wakes** | 69; 106 | 149; 125 | 58; 89 | | 820; 148 |

Ranking them last takes away the waits for a head who is asleep. But each sleep still looks like a split to its neighbours in the ring, and to each relay
who serves it, so the mesh goes on knocking, mustering and asking who hears them: twice the datagrams of a group that is awake, for half the messages.
With a host, one member notices. The 980 ms is a single message among 592 readings, so the last row's gain in that column is chance.

## On other seeds

The others' p99 in ms, on seeds 11, 12 and 13, simulated at `69bbdbc5`. Every promise held. None of this section was measured again after the later changes to the network layer.

| | nobody sleeps | the mesh is not told | as built |
|---|---|---|---|
| cells, half | 76, 75, 76 | 3,475, 2,342, 1,814 | 85, 74, 79 |
| flat, half | 155, 154, 149 | 341, 312, 380 | 149, 144, 166 |
| bridged cells, half | 90, 90, 91 | 2,797, 2,881, 2,860 | 70, 84, 84 |
| cells, 9 in 10 | 76, 75, 76 | 4,844, 11,290, 16,304 | 71, 71, 71 |
| cells, half, with a split and seven others killed | 90, 72, 82 | 4,458, 3,274, 2,221 | **3,073, 180, 93** |

The last row is a miss. With a whole access point killed in both cases, seeds 11 to 16 gave 75 to 825 ms without sleepers (median 89), and 76 to 712 with them (median 224).
There were fewer messages over 250 ms with sleepers, 62 against 80, but among 3,200 messages against 5,500.

On 120 real processes, seed 21 for 90 s, the others' p99 was 91 ms and every promise held. There was no such run without sleepers.

The swarm's scenarios of up to 30 nodes, from seeds 770000 to 771100, were given sleepers: every even node, awake for 3 s in 30. Of 999, 13 failed, and 12 if the mesh was not told.
Nine missed the ten seconds, as 770169 and 770708 do. Four still had a message unsent or unshown when the drain ended (770613, 770698, 770738, 770796), against one, and all four cleared in a drain of 200 s. They were not traced.

## How the others know

| option | why not, or why |
|---|---|
| Learn it from silences | Each member would pay for each sleeper first, and no two would agree on who the head is. Not built |
| A flag in hellos | Only neighbours hear those. Not built |
| Take a port in the gates' range for the sign | NAT changes it, and a laptop could not say so. Not built |
| **In the profile** | Every member has it from the ledger. A signed struct can't gain a field, so it is a last relay that is none, which only `identity.rs` knows |

A member who lies about it only sheds its share of the work, which it could do before by staying silent.

## What went wrong

At first a host served only sleepers who had asked it to. No group formed: someone who has just been invited knows nobody to ask, and no longer stood in any heap.
So each member also works out whose first choice it is, and watches those. That also finds a sleeper who was invited in its sleep, or has lost its disk.

The greeting on waking was meant to cut the p99 of `backlog_ms`, 4.3 s. It left that at 4.1 s. The history showed why: of 24 slow catch-ups, 22 were at the start
of the quiet phase, when all sixty wake at once. The median is 51 ms. It stays because a gate, unlike a paused process's socket, keeps nothing for a sleeper to answer.

## What it costs

- A group with no sleeper: nothing. The history of `smoke.toml` is the same byte for byte.
- An access point with only sleepers has no head, so each of them who is awake gets a copy of its own across the link. One member there who stays on ends that.
- A sleeper sweeps a split only if it is awake when its host is told of that. Without that much, one who alone heard both sides left them apart for over ten seconds in 1 of 24 runs.
- Where fewer than three members stay on, *saved* waits for phones to be awake together.
