# Places, trunks and relays

How a group's part of the [next layer](network-layer.md) knows who is where, and whom it sends what. [The trace](network-gap.md) says how the faults were found, and how fields are named.
All figures are simulated p99s in seconds, with labels unless it says otherwise, one run each, on seeds that were tuned on. A factor of 1.5 on one field is noise. The link changed meanwhile, so only figures in one row can be compared.

## The design

| file | idea |
|---|---|
| `sites` | A subnet is as wide as the node's own. Within one, an echo says its sender's site. Whoever has invited members knocks at each once, and claims them. A roamer claims itself |
| `census` | Only those with no site and no routers are sorted by delay. Each place's head measures the ways to the others, and pushes the nearest 24 |
| `trunks` | Every member draws the same tree from those. Routers go before time, and a stretch that two trunks share is dear |
| `push` | A place is cut into ranges of 24, and all authors choose the same relay in each. A busy group has several *stripes* of relays. A relay whose line has waited folds its copies by halves |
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

## What failed

| tried | result |
|---|---|
| Steady relays that folded by the bytes in their queue | 770002 rose from 1.6 to 3.7, and 770019 from 0.9 to 2.5. Windows and rests hold a line up far more than its bytes do |
| Folding at 75 ms and not 300 | 3.7 to 5.4, and 2.5 to 4.0, on those two |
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

First the red tests. Three are probably of this design, and were not traced: `links::a_members_first_message_after_half_…` (perhaps a stripe's relay has no session yet),
`bridges::a_hub_sends_as_fast_…` (9 s against 7; perhaps it folds its copies for spokes who don't hear each other) and `frames::a_member_who_follows_…`.
`frames::made_up_labels_…` takes 270 kB of 262, for the size of a claim. On 20 s of `main.toml` the p99 was 0.25 s, as in the first port, where the present layer has 0.20. Then:

1. **Backlog through a tight link** is what leaves readings unshown: 770011, 5500005, 6600036. A page of 32 kB is one frame, so nothing moves on until all of it has come, and each request lists up to 1.7 kB. Try small pages for those abroad, and a head who pushes on what it has pulled.
2. **Joiners** are most of the broken ten seconds that were looked at: the first hello or the ledger waits in a jam.
3. **Roamers in a split.** In 5500020 their messages took 90 s to reach 121 readers. Not traced.
4. **Rows and stars of sites** take 10 s to find their cuts, and groups under six never do. Share what one group has learned of cuts and trunks with the node's others. That would also give small scattered groups a tree.
5. **A mass restart** of small scattered groups: each dials all its members across the thin links (5500044).
6. Pass by a relay that acks and drops, and one on a lossy link. Hellos already show who was missed.
7. Small hellos that leave out what is in flight, and the sieve. Neither was built.
8. Cut: `leaves`, `Pulse::lateness` and passing by, unless they show a gain; and the census's division by queue, now that sites are read. The mesh has 5,900 lines, 1,000 more than the first port, and must shrink.
9. A hundred sites, where acks, probes and the hellos of middling groups fill the links. Also each member draws the tree in places³ steps at each claim, and a joiner fetches all claims.
