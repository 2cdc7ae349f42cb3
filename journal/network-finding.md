# Finding people and ways

How [the next layer](network-layer.md) finds a split, the one link across it, and a member who has lost its disk. [The protocol](../crates/tidewater-mesh/README.md#the-missing) has the rules.
All figures are simulated. The link and the push were replaced meanwhile, so only figures in one row can be compared. A time is that until all agree, as the median and the longest of 12 or 16 seeds.

## The problem

Nine tests of the ten seconds were red. Each has a group whose parts hear each other through one pair.

The sweep began when a member missed a quarter of the group. But a walk along the ring stops at three who answer, and the ring is ordered by seniority, so the two sides are mixed in it: nobody ever missed that many.
And at 200 knocks a second, the 10,000 pairs between halves of 200 take 50 s.

No cleverness gets round that arithmetic. A link can appear with no sign, so every pair has to be tried in about 6.5 s. What can be saved is trying when nothing is at stake, and trying from the larger side.

## The design

| file | idea |
|---|---|
| `mesh/muster` | Whoever misses a neighbour tells the most senior who echoes. Only that one samples the group, sounds it all, and sets the pace |
| `mesh/sweep` | The list goes down a tree. A find goes up it, for as long as the parent hears that person too. Where that ends is the thread |
| `mesh/calls` | Each of the missing is left to the member just before it |
| `net/knocks` | A sounding and its echo serve all of a node's groups, and come from one allowance |

| only reasoned about | why not |
|---|---|
| Everyone sounds everyone after a silence | The living echo across thin links, for each pair |
| A shared set of the heard, to which each member adds | Five to ten frames and a handshake for each member, and it still does not say which link is rare |
| The author of a commit as the caller | A small side with no news of its own has to look too |
| The larger side looks | It can't tell a few who are off from a few who are cut off, and those cost nothing if they do the looking |
| One multicast in place of a lap | It is the real cure for ARP on one subnet. But the drill carries no multicast, and mesh firmware often filters it |
| One muster for all of a node's groups | Each group has another senior. Only the soundings are shared |

## Each step

| change | how it was found | before | after |
|---|---|---|---|
| The muster and the new sweep | | Red | Halves of 72: 3.5 s, 5.7. Of 24: 2.4, 4.5 |
| A first stage that looks for three companions, and a caller of last resort | A camp's one link led to a senior, to whom it left everything for ever | A camp of 3 in 100: 1.3, 30 | 1.1, 1.6 |
| A lonely author's only partner gets a duty for all the absent. Echoes are not waited for by the timeout, which a cut inflates | The author held its commit for a helper | One link of 72 at 25% loss: 4.4, 14 | 4.9, 9.9 |
| So does the far end of a thread. A rumour also goes to the successor. A node that has heard nobody since its start counts as hushed. One knock makes a ward | A commit crossed, and then crawled round the ring at a member a second | Single seeds of 13.9, 18.2 and 12.4 | Halves of 72: 3.0, 5.8. A tail of 6: 4.5, 8.4 |
| A parent and child who both hear several end the list, and the caller then rests up to 80 s | On field 4410039 a lasting cut had a way round it, and there were 124 musters of one group | 703 kB a node | 479, where it had been 515 before all this |
| Only a sure queue holds up a muster | A cut, or a fourfold delay, passed for a queue for 10 to 18 s | One link of 72: 3.9, 22. `large-19`: 4 of 16 late | 5.0, 6.4. 1 of 12, and later 3 of 24 |
| A way with no answer yet keeps a finite timeout when all routes grow | A frame whose first try was lost waited for ever. It was the link's | `large-14`: 10 of 12 never sent. `large-37`: 9 of 12 | None of 8, each |
| A full last batch is waited for | With just 16 silent, ten who were there were listed | A lossy tail of 6, 32 seeds: 4.8, 10.0 | 4.8, 8.8. On 24 new seeds 4.7, 8.1 |

That lossy tail took 11.4 s in the median after the first row, and 6.8 after the fifth. The rest is the new link's.

Not measured alone: frames for the unheard wait out of line; a peer who has echoed gets probes that the dead can't spend; a group of nine or fewer is not mustered for one silence.

## What failed

| tried | result |
|---|---|
| Taking the list's word after three soundings had been sent, and not timed out | The hub at the end of a tail took all its own side for absent. It now waits for them, and drops the word at a second find |
| Asking only the seniors after a hush, to save three knocks | An outpost whose one link was the senior never looked further: `large-56` |
| Knocking back at a lost ward once a lap, and not twice | `swarm-231`, at 30% loss. Knocking sooner was not enough. Spare knocks after a peer's restart were |
| Giving up a peer who only echoes after nine silences, or three and 5 s | A stranger at a dead member's address held up a start for over 10 s |

## What it costs

24 fields of 60 to 140 nodes with splits or cuts, from 4410000, which were tuned on. Geometric means, one run each, on the first link. One field's p99 moves severalfold by chance.

| | p99, s | `vain_addresses` | kB a node | broke the ten seconds |
|---|--:|--:|--:|--:|
| Before | 1.50 | 95 | 146 | 2 |
| The first draft | 1.78 | 131 | 158 | 2 |
| Any sign counts as a find, and one thread at a time | 1.71 | 146 | 158 | 1 |
| That, never taking the list's word | 1.87 | 149 | 156 | 1 |
| That, always at the slowest pace | 1.60 | 94 | 154 | 0 |
| With the rest after a way round | 1.73 | 146 | 152 | 0 |
| That, with no rumour to the successor | 1.75 | 150 | 152 | 0 |

So **on fields it gains no speed, and may cost a tenth.** None of them has a single link. The quick pace is a price for the promise.

`vain_addresses` on one subnet, one run each. The last column has the new link and push too.

| | the first layer | this one before | now |
|---|--:|--:|--:|
| 20 of 400 are gone: the worst second; 25 s later | 2,899 | 375; 130 | 381; 90 |
| 20 of 400 are cut off: the worst second; 15 s later | 5,706 | 1,201; 800 | 1,767; 590 |
| 6 of 120 stay cut off: the mean of the first minutes; after eleven | | 123; 123 | 169; 91 |
| `idle.toml`, halves of 500: the worst second | | 4,956 | 4,599 |

So a few who are cut off still cost more ARP than a strict mesh allows, and more at first than before. `idle.toml` takes 480 B/s a node, as before, and heals in 1 s.
On new seeds the halves of 200 agree in 4.6 s, and 6.9 at most of 6.

## The watch

A knock has 34 bytes on the air, so 11 B/s for a peer takes a lap of over 3.1 s and hardly any pings. The lap is 3.4 s, and a quiet peer is pinged once in two minutes.
A spare knock is padded by a byte, or its receiver would miss the next. Dropping the knock's two bytes of `mac` would also have done, but then whoever has the address answers.

A witness at 60% loss passed for a stranger after two echoes that were each followed by silence, which could take 2 s. That now also takes 6 s, and each such echo doubles the tries before it is down.
So it is waited for longer than a silent one. It can still be given up after those 6 s, which is [the limit of an image](../docs/known-issues.md).

## Heard, and answered elsewhere

On real networks, two who moved behind different NATs never met again in 2 runs of 84. One shook hands with the relay from its outer address before it had noticed its move, and then signed its inner address.
The relay sent everything there, but still took the outer one for proven, so it asked for no handshake. With no frame of its own to send, it never missed an ack.

A route now forgets where datagrams came from when its address is replaced. Then none of 240 runs failed: one took 13.3 s, and the rest 2.3 at most. Dialling at every move was not tried, since a whole group would do so at once.

## A range sent the wrong way

The lossy tail of 6 was late on about one seed in sixty. A member in the tail committed, and chose its neighbour further out as the relay of a range. The rest of that range then counted as served,
so the other neighbour, who heard them, was not given them. They got the commit round the ring, 3 to 8 s later. A lonely member now gives all of the unheard to each of its ways out.

| median; longest, in s | before | after |
|---|---|---|
| The test's 32 seeds | seed 16 took 11.3 | 4.8; 6.7 |
| 48 other seeds | 4.6; 9.0, with three over 8 | 4.6; 8.3, with one over 8, which was not traced |

## What is left

1. The start of a split is dear where much is lost. In `harsh.toml` each node sent 720 soundings for musters in the first 15 s, five times the sweep's. A muster should end when another's list arrives.
2. `idle.toml`. In mid-split, knocks are 64% of the bytes, and the search's pings 22%. By arithmetic the large group's sweep alone is 105 B/s a node, so the target and the single pair can't both be had.
3. `large-19`, two camps with a bridge just after the delay has grown fourfold at 19% loss, is late on about one seed in eight. The link takes that for a queue, and the keys crawl within the small camp. `large-5`, a chain, left a message unsaved on 1 of 12.
4. A member who has moved and has one link takes 7 s, and 11 on one seed of 16. It waits 3.5 s for the hush.
5. A wiped member with one link is found only by the watch or through a relay, since the larger side does not sweep for so few.
6. Nothing was cut. The search's three paces, its guides and the relays' guesses were not measured against the sweep.
7. A hostile member can end a sweep, so that a single link is found late, or begin one. [One liar](network-hostile.md) has what bounds that.
