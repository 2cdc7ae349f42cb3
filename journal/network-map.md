# Places, trunks and relays

How a group's part of the [next layer](network-layer.md) knows who is where, and whom it sends what. [The trace](network-gap.md) says how the faults were found, and how fields are named.
All figures are simulated p99s in seconds, with labels unless it says otherwise, one run each, on seeds that were tuned on. A factor of 1.5 on one field is noise. The link changed meanwhile, so only figures in one row can be compared.

## The design

| file | idea |
|---|---|
| `sites` | A subnet is as wide as the node's own. Within one, an echo says its sender's site. Whoever has invited members knocks at each once, and claims them. A roamer claims itself |
| `census` | Only those with no site and no routers are sorted by delay. Each place's head measures the ways to the others, and pushes the nearest 24 |
| `trunks` | Every member draws the same tree from those. Routers go before time, and a stretch that two trunks share is dear |
| `push` | A place is cut into ranges of 24, and on shared air all authors choose the same relay in each, or a few in a busy group. Elsewhere [each has its own](network-push.md). A relay whose line has waited folds its copies by halves |
| `asking` | What is abroad is left to the head. Another member first tells the head, and then waits while backlog comes round or the way is full |
| `errands` | When a whole place starts together, its first four hear from abroad, and the rest from them |
| `leaves` | A large group that is in use leaves first leaves out of what it compares |

### Options that were only reasoned about

| question | chosen | and not | because |
|---|---|---|---|
| How a site reaches others | Four bytes in an echo, masked by the member's ID | A sealed frame, or the handshake | An invited node knows no group yet, and 500 handshakes are 165 kB where knocks are 35. An echo is only a hint, as the whole map is. The mask hides the site from a scanner, and not from whoever has the card |
| Who draws the tree | Everyone, from the claims | The senior, from charts sent to it, as in the model | In a row of sites the senior is out of reach, and claims already travel. It costs a push for each place |
| Backlog at a heal | Pulls | The head keeps what it left out, and pushes it | What was sent while the split was being found would still be missing, and hold up the rest |

## What each change gained

The geometric mean of 24 cut fields fell from 6.6 to 4.5 with the first four rows together. On 30 whole fields from 770000 (not the two slowest to run, 2 and 11) the median was 4.7 at first and 1.9 at the end, with the link's changes too. Both times 28 held, and one and then none left readings unshown.

| change | without | with | where |
|---|--:|--:|---|
| Subnets, sites and trunks, with the next three | 44.9; 27.2; 9.8; 7.1 | 1.7; 7.2; 3.4; 0.7 | The first 15 to 30 s of 5500020, 5500044, 5500046 and 770004 |
| Steady relays, against one for each author | 3.6 | 2.8 | Geometric mean of 16 cut fields. They gain in bursts and where many die: 770009 14.6 to 10.8, 770006 10.0 to 2.4. They lose under caps and heavy loss: 770002 0.4 to 0.8, 770023 3.5 to 5.1 |
| Lazy first leaves | 2.2; 5.4 | 1.7; 7.2 | 5500020, 5500044. **No clear gain.** It was kept for slow shared air, where it was not measured |
| Waiting longer after a push has come late, and doing its duty all the same | | | Not measured alone |
| Folding by how long the line has waited, and not by its bytes | 2.3; 10.2 | 0.8; 5.2 | 770002, 770015, though the second runs were 5 s longer. A relay on a lossy link had sat on copies for 2 s |
| Asking other places who hears, dividing a cut place after one survey, and passing a dead place by | 4.8; 17.4; 35.4; 6.4; 6.3; 5.6 | 2.8; 9.6; 10.6; 1.7; 8.2; 8.9 | Rows and stars of sites: 770017, 26, 42, 40, 29, 31. These are very noisy: 770042 has since taken 13 and 35 |
| The same three, on cells | 5.9; 6.5 | 5.3; 7.3 | 770024, 770012. Passing by shows no gain |
| Ending a sweep at the heal, with envoys and fewer detours | 37.0; 42.4; 49.5 | 5.0; 25.7; 13.1 | 770015, 770011, 5500020. Each had left thousands of readings unshown, and then left none |
| A price for an uplink that may hide in the jitter, which grows with a place's trunks | 23 to 33 | 2.8 | Seconds 15 to 35 of 6700011, against its first 30. It was not run whole again. Ways that no claim told of had seemed to share nothing, so all hung on one place |
| Fewer trips in a claim among many places, and one echo where routers count | 35.2 | 22.9 | valleys, cut at 30 and 20 s. Whole maps had been 32% of its busiest link. **The model has 0.4** |

## A second pass

Seed 1 or the field's own, all tuned on. The link, the search and the pulls changed meanwhile.

| change | without | with | where |
|---|--:|--:|---|
| The ring of heads goes round the tree, receipts are asked for further down, and a query's hello waits | 25.0 | 20.1 | The first 30 s of valleys. Its first uplinks fell from 11.7 to 9.1 times their floor |
| First leaves are lazy from the start in a group of over eight places | 20.1 | 4.2 | The same. Requests for them, and their probes, were 90% of a link's time as the load began |
| Receipts further down | 0.46 | under 0.12 | The longest `saved_ms` of the only member at a site |
| Charts name silent places, and trunks avoid those ways. The first helper to answer is kept | 9.8 | 1.0 | 3122 of `80..170`, a row of four sites. Set-up has no cuts, so a trunk led over one. On 3100, a row with little talk: 17.1 and 16.2 |
| New addresses are pushed | 7.7 | 9.4 | far-clinic. **No gain in the p99.** The roam's ledger pulls went, and its link was offered 154, 72, 42 and 20% in steps of 4 s, where it had 142, 96, 65 and 50 |
| An author who holds a thread uses it | 3 | 5 | The seeds, of 10, on which two camps with one link had a p99 under 0.2 s. The rest wait about 20 s for the map to be divided |
| No check by lot in a split, no survey while keys are short of air, a cut only once items come round it, and no new sessions for a shunned relay's sake on shared air | 44 | 3 to 42, median 11 | `jams/short-air.toml`. Seeds 1 to 3 were still jammed 30 s after the heal. Now 9 of 10 are not |

**The charts' cuts caused part of that jam.** At first any silent place made its neighbours chart again, so a split and its heal each set off a claim from every head, and each claim a round of hellos.
Four mends in the link were tried for it first, in vain. Doubled timeouts with no folding did nothing either.

**On a fresh seed the gap to the model is still there.** Seed 77, whole runs, before this pass and at bd1613f2, with all of the layer's changes:

| | p99 before | after | target | air ÷ floor, before | after |
|---|--:|--:|--:|--:|--:|
| camps | 0.086 | 0.109 | 0.15 | 1.78 | 1.87 |
| sites | 3.2 | 1.4 | 0.5 | 1.87 | 2.11 |
| far-clinic | 6.8 | 6.4 | 1.0 | 2.28 | 2.34 |
| valleys | not run | 19.0 | the model has 0.4 | | 1.80 |

far-clinic and valleys missed the ten seconds. In valleys one uplink was offered 1.3 of its time all through, at first mostly in knocks. town and city were not run.

## What failed

| tried | result |
|---|---|
| Steady relays that folded by the bytes in their queue | 770002 rose from 1.6 to 3.7, and 770019 from 0.9 to 2.5. Windows and rests hold a line up far more than its bytes do |
| Folding at 75 ms and not 300 | 3.7 to 5.4, and 2.5 to 4.0, on those two |
| No knocks for a late relay behind a queue | valleys' first 30 s: 4.2 to 3.9. far-clinic: 9.4 to 14.9, and 6.2 to 5.3. Noise |
| Four times the stripes | 3.7 to 3.3, and 2.5 to 1.9: noise |
| Pulling at once when a peer has plainly more, and not waiting behind a queue then | 5.2 to 5.4 in the geometric mean of eight heals. Taken out |
| Backlog in the class of requests, and never yielding to keys | 5.4 to 4.3 on those eight. Not kept, since what it costs the ten seconds was not measured |
| Envoys who were asked only for overdue members | No gain: nobody was overdue until the jam had begun |
| Guides to those behind a cut, chosen by the map | 20.6 to 26.3 on four seeds of 6600051. Taken out |
| An end of a sweep that made its list news again | The two chased each other round the ring, at 162 times the floor |

## A hostile member

Claims are unsigned. A member can put anyone at any site, and a site goes before any survey. Whoever reads another site claims itself again, at most once in 1.5 s. One who reads none can't, and stays misplaced.
Claims are rationed and bounded, and the ring does not depend on the map being right, so this costs time and air. A relay or head that acks and drops delays its readers until the next round, 6 to 12 s, for every message, and nobody learns to pass it by.
Steady relays make that worse than before. None of this paragraph was tested with the new claims, but for the fuzzer.

## What to do next, in order

First, **the survey divides a flat mesh** where processors are starved or much is lost ([the push](network-push.md#real-processes)). Next, a claim should not count as new keys, which is what makes each so dear.
And the holder of a thread could divide the map from the muster's list, with no survey. Then:

1. **Backlog through a tight link** is what leaves readings unshown: 770011, 5500005, 6600036. A page of 32 kB is one frame, so nothing moves on until all of it has come, and each request lists up to 1.7 kB. Try small pages for those abroad, and a head who pushes on what it has pulled.
2. **Joiners** are most of the broken ten seconds that were looked at: the first hello or the ledger waits in a jam.
3. **Roamers in a split.** In 5500020 their messages took 90 s to reach 121 readers. Not traced.
4. **Rows and stars of sites** take 10 s to find their cuts, and groups under six never do. Share what one group has learned of cuts and trunks with the node's others. That would also give small scattered groups a tree.
5. **A mass restart** of small scattered groups: each dials all its members across the thin links (5500044).
6. Pass by a relay that acks and drops, and one on a lossy link. Hellos already show who was missed.
7. Small hellos that leave out what is in flight, and the sieve. Neither was built.
8. Cut: `Pulse::lateness` and passing by, unless they show a gain; and the census's division by queue, now that sites are read. The mesh has 5,900 lines, 1,000 more than the first port, and must shrink.
9. A hundred sites, where acks, probes and the hellos of middling groups fill the links. Also whoever lacks one claim fetches them all. The tree now keeps each place's cheapest trunk between steps, which was not timed.
