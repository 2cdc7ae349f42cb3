# Field networks: leaving other places alone

What [the mesh](network-map.md) may send across a thin link when someone there seems silent. All figures are simulated, one run each. A field is named by its seed: those from 9920000 are drawn with `--nodes 400..800`,
and those from 8310000 with `80..200`. *L* is with labels, and "30 s" means that the load was cut there. They were tuned on; [the manual](../docs/performance.md#field-networks) has fresh ones. One field's p99 moves twofold by chance, and the geometric mean of 42 by a tenth.

## The problem

Of the 12 fields from 9920000, 8 held and 3 left readings unshown, as many as with the old layer. The median p99 was 5.3 s. All three were bridged cells with no labels, and two of them were jammed before any fault.
So was `valleys`, which has no fault at all.

**The first guess, that the maps were wrong, was mostly wrong.** A scratch build logged each group's map against the true cells, and each frame and knock by the line that sent it. The maps were nearly right. This crossed the tightest link in the first 10 s:

| frames and knocks | 9920001 | 9920004 | valleys |
|---|--:|--:|--:|
| all | 7,020 | 4,850 | 6,317 |
| copies of messages | 659 | 476 | about 70 |
| knocks of surveys | 3,165 | 1,716 | few |
| knocks of musters and sweeps | 1,214 | 1,684 | 5,292 |
| knocks for standbys, calls and helpers, and `WhoHears` | 700 | 573 | 515 |
| pairs of nodes | 1,648 | 1,405 | 1,815 |

A short queue made a head seem silent. Each remedy for a silence then knocked across the same link, and silenced more.

## The options

| | |
|---|---|
| Small hellos | Not built. Hellos were a tenth of such a link, and most were sent because bridges kept changing |
| The sieve | Not built. It finds nothing on the clean links of set-up, and later it would be a burst into a jam |
| One gateway and map for all of a place's groups | Not built. The jams were those of single large groups. It is still the likely cure for dozens of small ones |
| Keys in the first answer | Not built. The late agreements that were traced waited for a full link or a lost request, and not for round trips |
| **Leave a place to its head, believe a silence less after each false one, and survey only on an occasion** | Built |

## What each change gained

The p99 in seconds. Each row adds to the last, and changes in one row were not measured apart. *U* left readings unshown.

| | 9920001, 8 to 40 s | valleys, 30 s | 8310002 | 8310014 | 42 small: broken; geometric mean |
|---|--:|--:|--:|--:|---|
| At first | 20.6 | 29.2, of 40 s | 150 U | 46.9 | 5; 1.75 |
| Musters stay at home. Surveys have occasions and stages, and a quiet one also sorts other places | 18.7 | 11.3 | 2.9 | 28.8 | 4; 1.41 |
| Trunks priced by the measured error. Small places are not lonely. Calls go to seniors, and not behind a bridge | 2.3 | 14.8 | 2.5 | 10.1 | 2; 1.35 |
| A claim is no news of keys. A hub is passed by with two copies. Only a trunk's cut is charted | 2.7 | 5.0 | 3.7 | 10.5 | |
| The grace | 1.8 | 2.7 | 4.1 | 4.9 | 4; 1.48, with later changes |
| [The link's](network-link.md) new brake, in a draft | | 3.5 | 26.3 | 20.7 | 3; 1.49 |
| First keepsakes for abroad are put off, and tips among many places are gathered for 4 s | | **0.59** | | | |

The model has 0.4 for valleys. Keepsakes had been 28% of a link's time as the load began. `far-clinic.toml` went from 19.3 to 10.3 with the grace, to 4.4 with the link's brake, and to 2.7 with fetching along the trunks. Its heal went from 9.0 to 7.4 s.
Fetching along the trunks also took the unshown readings of 9920011 L from 38,339 to 4,739.

**Rows of sites** were mapped wrongly for a reason of their own. Set-up has no cuts, so sites that will not hear each other seem the nearest, and one surveyor takes them for one place. Another sees them at different distances, and may now say so.

## Faults that turned up

| fault | cure |
|---|---|
| A joiner's request for the ledger was dropped as its inviter went down. Other groups' frames from there kept the wait alive for 13 s (8310016) | A request that is given up is made again |
| An elder who needed no telling was destroyed, and the next was never chosen | Elders are chosen anew when one is absent |
| A sweep's new list erased a find whose answer was on its way, which cost a lap | The find is kept |

## What failed

| tried | result |
|---|---|
| A low price for depth | Fewer crossings on drawn trees, 1.36 against 1.43 on the worst link, but 27 places became chains of a dozen |
| A joiner asks a second member who is half as far | It fetched a ledger of 14 kB three times over one thin link |
| Waiting for an echo as long as the slowest neighbour has taken | Behind a queue of 6 s a check's three stages never ended |
| Letting any orphan join a place that seems as near, in traffic | It joined two sites across a pipe of 4 ms. That is probably the 26.3 above |
| Charts for groups of 6 to 14 | 4.5 to 4.0 s on 17 fields with thin links, which is noise. Not kept |
| Yielding to keys only behind a queue, and for 1 s | Backlog from 7.1 to 6.1 s on 33 fields, and the same p99. Not tried on the jams here |

## What it costs

A single pair that joins two parts of over three places is sought only after 40 s. A dead head abroad is passed by 0.6 s later, and up to 8 s later after false alarms. A flat mesh that a cut has parted may stay two places.

## What is left

**Fresh seeds gained less than tuned ones.** Of 24 labelled fields 20 held, as with the release, at a third of its p99. Of six large ones two held, and two of the others were late for a joiner. Those were not traced.
The twelve from 9920000 were not run again whole. 9920004 and 9920011 still left readings unshown in their last whole runs.

1. **A mass restart behind thin links** (9920011, 9920005, 8310056, 8310017). Listeners dial abroad, and handshakes alone are 75 to 140% of the link. They need one allowance for a whole place.
2. **A survey that traffic overtakes** (9920004). With 26 ms of jitter a link of 3 ms takes three levels of surveys, of 2.5 s each. One senior on the wrong side then fills a queue of 6 s. The groups of a node should share what they have measured.
3. **Slow air that is full for good** (8310074), with a right map. Hellos and ledgers overtake the pushes that would have made them needless.
4. A request for messages lists about 1.9 kB, and its answer has up to 32. Behind a short queue both are mostly repeats.
5. An idle node takes 65 to 110 bytes a second, and 400 in a split with new keys, mostly in knocks. That was not worked on, nor was the heal of `storm.toml`.

## More fresh fields

| fields | release 0.1.0, which reads no labels | e368b3ae |
|---|---|---|
| 24 of 80 to 300 nodes with `labelled = true`, from 8410000 | 20; 0; 8.3 s | 20; 0; 2.5 s |
| 24 without, from 8420000 | not run | 19; **1**; 2.6 s |
| 6 of 400 to 1,500 without, from 8430000 | not run | **2**; 0; **24 s** |

Most of the others missed only the ten seconds. In 8410015 and 8430001 some messages were still unsent at the end, and 8420003 ended in a jam, with old rosters.

Then 90 of 80 to 300 nodes ran at 0a866d3e, half of them labelled, and 75 held. **Four left readings unshown, where none of 84 others had at 3b55cea6.** The toll was suspected, wrongly: all four break `saved` at 90f86c92 too, with 20,679, 25,851, 6,412 and no readings unshown.
The two worst are both of large bridged cells, and have all but the same p99 on both commits. We took that to mean no jam, [wrongly](network-blindness.md).

| broke | seeds |
|---|---|
| `saved`, `agreement` and `convergence`, with 20,890 and 25,997 readings unshown | 8510018, 8510036 |
| `saved`, with 24 and 3 unshown | 8520004 (also late), 8520026 |
| `saved`, with none | 8510043, 8520038, 8520042 |
| `convergence` alone | 8510017, 8510022, 8510025, 8510035, 8510040, 8520003, 8520015, 8520040 |
