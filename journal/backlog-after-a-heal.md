# What a backlog waits for after a heal

**The problem.** On [12,000 real processes](where-the-time-goes.md) the typical reading of a backlog took 7.8 s, where the radios need 0.27 s. What a fetch waits for had not been followed.

**It mostly waited because of a wrong map.** A plain split was often taken for a cut, so each side became a place. After the heal the backlog then crossed between two heads, and went down their heaps in four or five hops, where one would do.
[split-is-no-cut.patch](split-is-no-cut.patch) cures that in two conditions, and takes the typical wait from 2.9 to 0.9 s on 1,000 nodes. **It is not merged yet,** since it changes the course of every split, and [only some tests](#tests) have run with it.

All figures are simulated. In a later run on 12,000 real processes a backlog's reading took 3.9 hops, which fits. Its maps were not looked at, and the cure has not run on real processes.

## Method

`full.toml` was cut down to 1,000 nodes in 250 groups of up to 500, with a split of 35 s, `cpu_share = 0.25` and `sync_ms = 6`. Each node logged whenever the reason changed for which it was not getting a group's messages.
One fetched reading in five was then followed back through its holders to the heal. Each stretch is charged to the node that was to get the message next.

[backlog-trials.patch](backlog-trials.patch) applies to the commit "Prepare 0.4.0". It has the log, the scenarios and every switch below, and is not for merging.

    trial/one.sh DRILL trial/heal.toml 1 log,all,prec DIR

## The table

A fetched reading's mean wait, in ms. It leaves out what came by the push.

| waiting for | seed 1 | its slowest tenth | seed 2 | its slowest tenth | seed 1, if no split makes places | its slowest tenth |
|---|--:|--:|--:|--:|--:|--:|
| The first hello across: noticing the heal | 172 | 135 | 211 | 146 | 203 | 219 |
| A hello from a holder who has just fetched | 736 | 1,538 | 1 | 0 | 0 | 0 |
| Its turn, since the holder is in another place | 333 | 1,206 | 997 | 3,554 | 0 | 0 |
| A holder with fewer messages to fetch first (`PRECEDENCE`) | 340 | 1,242 | 191 | 323 | 205 | 556 |
| Pushes that may be in flight | 412 | 121 | 113 | 147 | 205 | 294 |
| Keys to go first | 2 | 0 | 13 | 17 | 29 | 289 |
| A request to a holder who was not known to be up: handshakes | 17 | 0 | 7 | 11 | 26 | 19 |
| A holder who is busy or silent | 28 | 32 | 13 | 20 | 3 | 17 |
| Listings of shelves, and searches for twins | 354 | 556 | 495 | 1,751 | 89 | 193 |
| **Pages, and messages by name** | **2,067** | **3,061** | **1,232** | **3,284** | 516 | 809 |
| All | 4,461 | 7,891 | 3,274 | 9,254 | 1,275 | 2,395 |
| *Hops* | *4.2* | *5.4* | *2.9* | *5.9* | *1.1* | *1.1* |

Noticing the heal, handshakes and keys are a twentieth. Pages take long since each level of the heap must have a whole page before its four children share its radio, while most radios have nothing to give yet.
A half to two thirds of all batches were fetched in a group whose map had two places, though all nodes are on one flat network.

## The cause

1. A sender misses many readers, and asks a few members `WhoHears` of up to eight.
2. One of the eight is on the sender's own side, and was missed by chance. At 5% loss that is rare for one sender, but hundreds ask.
3. The member knocks at two, and on the first echo names all eight.
4. The sender takes that for proof that another hears those whom it does not. It knocks, finds seven silent, surveys its whole place, and claims the other side as a place.

In a group of 150 at 10% loss that happened on four seeds of five.

**The cure** reads the answer for what it says: the member has heard *one* of these. So it shows a cut only if the sender hears none of them, before its survey and in it. No frame, timer or constant changes.

## Trials

Each cell is the report's `backlog_ms`: p50 and p99, in seconds. One run each.

| switch | change | 1,000 nodes, seed 1 | seed 2 | 400 nodes, seed 3 |
|---|---|---|---|---|
| | none | 4.1; 8.3 | 1.0; 9.7 | 2.6; 5.3 |
| `all` | All of a heap's children hear of a batch at once, as in [an earlier patch](network-recovery.md) | 3.5; 6.3 | 1.0; 7.7 | |
| `prec` | No `PRECEDENCE` | 4.2; 6.9 | 1.0; 8.1 | |
| `all,prec` | | 3.5; 6.8 | 1.0; 6.9 | 1.8; 3.6 |
| `calmnow,prec` | No pause at all between hellos about backlog, on a calm way | 3.5; 7.1 | 1.0; 7.5 | |
| `all,prec,nokeys` | Nothing yields to keys | 3.3; 6.2 | 3.7; 6.9 | |
| `now,prec,nokeys` | No such pause on any way | | | 2.0; 3.9 |
| `noplace` | No claim at all if a quarter are silent. Only to size the prize, since a true cut needs one | **1.0; 2.8** | **1.0; 3.1** | |
| `all,prec,noplace` | | 0.9; 2.3 | 0.8; 2.3 | |
| `cut` | **The cure** | | | **0.7; 1.9** |

Seed 2's median jumps between 1.0 and 3.7 s, probably by whether the largest groups happen to be parted.

### On seeds that nothing was tuned on

| backlog: p50; p99, in s | before | `cut` | `cut,all,prec` |
|---|---|---|---|
| 1,000 nodes, seed 4 | 2.9; 8.1 | 0.9; 4.1 | 0.8; 3.9 |
| 400 nodes, seeds 1 and 2 | 1.6; 5.7 and 0.9; 6.7 | 0.7; 1.9 and 0.7; 2.4 | |
| `plain-split.toml`, seeds 1 to 5: p50 | 0.9, 1.0, 3.5, 3.7, 0.9 | 0.8, 0.8, 0.8, 0.8, 0.9 | |
| The same: p99 | 1.9, 4.3, 4.8, 4.9, 4.7 | 1.8, 1.6, 2.0, 1.6, 1.9 | |
| `harsh.toml`, seeds 11 and 12 | 16.1; 28.0 and 17.1; 26.5 | 15.9; 29.3 and 16.9; 24.7 | 16.5; 25.1 and 15.7; 23.9 |

| | before | `cut` | `cut,all,prec` |
|---|--:|--:|--:|
| 47 of `fields.py`, 80..300, from 71000000: held | 40 | 41 | 41 |
| The p99 of shown, as a geometric mean; the backlog's | 1.91; 5.2 | 1.86; 4.9 | 1.96; 5.3 |
| Runs whose figures did not change | | 22 | 9 |
| 8 of `sites.py`, 200..700, from 71000000: held | 8 | 8 | 8 |
| The same two means | 0.36; 8.7 | 0.36; 9.5 | 0.39; 9.4 |

None left a reading unshown. **The runs had seven minutes in all, so the slowest to simulate are missing:** six or seven fields and one site of each column were cut off, and the rest of 72 and 12 never began.
Field 71000016 holds before and breaks after, while 71000043 and 71000048 do the opposite.
The p99 of shown doubled in 71000004 (5.1 to 11.6 s), and fell by over half in 71000000, 71000022 and 71000048. That is how much one field moves by chance.

**What it costs.** On radios of their own, a whole run takes up to 7% more air at 5% loss, and up to 12% more at 10%. Which frames those are was not counted. On the fields it takes 2% less.

**`all` and `prec` are left out.** With the cure they gain a tenth on radios of their own, and nothing on the fields, where the backlog's p99 doubled in two calm ones (71000015 and 71000031).

## Tests

The patch adds `a_split_is_not_taken_for_a_cut_when_a_neighbour_is_missed_by_chance`, which asks for a median under 2 s on seeds 3 and 4 of `plain-split.toml`. With the switch off those took 3.5 and 3.7 s.
With it, all of `places`, `catch_up`, `draining`, `heals`, `bridges`, `outposts`, `thin_links`, `ten_seconds` and `regressions` pass, as do the 309 of `first_swarm` and 14 of `jams`. None has failed.
The other 16 of `jams`, with all 13 seeds of `harsh.toml`, were stopped for lack of time before any had ended. The rest of the suite and a new swarm have not run.

## Wrong guesses

- **That the timers were the cause.** Without the two that were known, two thirds of the wait or more was left. The earlier journal had seen the five levels of the heap, and took them as given.
- **That backlog yields to keys for seconds.** It does for a few ms in the mean.
- **That the false answer was a stale one to `WhoElse`,** which uses the same frame. The log showed answers of five to eight names, and those have three.

## What is left

- With one hop, the mean is 0.9 s at 400 nodes: 0.35 for pages, 0.19 to notice, 0.16 of `PRECEDENCE`, 0.06 to 0.16 for pushes in flight, and 0.06 for the listing.
- A place whose surveyor has gone is still surveyed during a split, and so parted. In these runs that met only groups of up to twelve.
- Where the sides truly are places, as in `city.toml`, the backlog still goes down the heaps. `harsh.toml` gains nothing either, and what it waits for was not followed.
- The member who has named all eight is still given them as a duty, in vain.
- A split still costs each relay duty a timeout and a handshake, one after another. That was not tried.
