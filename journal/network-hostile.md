# One liar in the network layer

**The problem.** [The layer](network-layer.md) was meant to let a hostile relay or head cost only time. Nobody had asked how much. All figures are simulated, with `tidewater-hostile` as the liar.

## Every word that the layer takes

| word | from | the worst that one liar did | now |
|---|---|---|---|
| Being head | a senior | **Measured:** only heads spoke across places, so it cut its place off until a check-in went abroad by lot | Seconds and shirkers |
| The ack of a duty | a relay | **Measured:** every message to its range waited for a round, for good | Shirkers |
| Hints of queues | anyone whom a ledger names, also the removed | **Measured:** repeats were put off in all of the victim's groups | Checked against acks |
| Hints of loss and of the route | the same | **Measured:** no cost to chat. The dead are found later | As it was |
| `Unheard` and its lap | a member | **Measured:** all knocked at anyone every 0.6 s, for good | The taker's own pace, for twenty minutes |
| A claim's members and bands | a member | **Measured:** a message crosses for each reader, until a check | As it was |
| Its sites | a member | **Measured:** the same, for good: 11 crossings for 1 | A known issue |
| `is_following` | a member | **Measured:** a copy across from each who is followed, until its removal | As it was |
| A claim's trips, and `is_split` | a member | Bad trunks until the next survey; a ledger that is folded later | As it was |
| One label for different maps | a member | The digest covers only labels, so rings can be left with gaps. Check-ins remain | As it was |
| `Heard`, `Found`, `Rare`; being the caller | a member | A single link across a split is not found | As it was |
| `Missed`, `WhoHears` | a member | A muster a second; a few knocks for each word. It can spend the 32 a second that claims, lists and questions share | As it was |
| `Neighbours` | a member | It becomes the helper of the unheard, and drops their copies. The ring brings them | As it was |
| A duty's readers | a member; the removed, within a ration | Each whom it tells serves an item once more. Parked pushes have 128 kB | As it was |
| A duty's `shunned` | a member | It makes itself the relay | Then a shirker |
| Tips and hellos | a member; the removed, apart | One of 48 leads, and 4 or 8 s before another is asked too | As it was |
| An echo, and its site | anyone on the way | The dead seem to be there, or somewhere else | As it was |
| A datagram's TTL | anyone whom a ledger names | The node takes its mesh for routed until it restarts | As it was |
| Relayed acks | a relay of datagrams | None: they are sealed from end to end | |

Rows that don't say *measured* are by reading. No word was found that makes memory grow beyond the roster or a fixed bound.

## The rules, and what each gains

| rule | story | before | after |
|---|---|---|---|
| **Nobody is anybody's only source** (`mesh/seconds`) | A removal past a hostile head, in groups of 8 and 48 at four sites | 11 to 252 s | 2.2 to 6.4 s |
| | A message | 13 to over 300 s | Under 30 s |
| | A relay starves only its successor, 8 seeds | Up to 29 s | Up to 12 s |
| **Whoever fails goes last in line** (`mesh/shirkers`) | A message after two minutes of chat | 5 to 208 s | Under 1 s |
| **A word counts only as far as the taker's own findings allow** | False hints of queues: a message to 13, at 5% loss | 0.2 to 3.0 s in the mean | 34 to 58 ms, as with no liar |
| | A list of five with no lap: what 30 members send | 1,978 B/s | 664 |
| | The same after 21 minutes, against 450 with no list | 1,942 B/s | 411 |

| only reasoned about | why not |
|---|---|
| The giver of a duty asks one of its readers | A handshake for each check, and an author who writes once a minute never learns |
| A starved reader follows whoever it fetched from | A false alarm doubles what crosses a thin link |
| Relays that take turns | New sessions all the time, on honest networks too |
| A removal for cause voids the map | It would end false sites, but a lost device would cost a survey just when the ten seconds count |
| A list ends with its giver's seat | Removals are common in a split, and would end honest sweeps |

| tried | result |
|---|---|
| Seconds in the first calm round, with the usual head start | A removal past the base's head took 13 s, in two slow hops. With a timer of its own, and 0.6 s for a deputy, 6.4 |
| A deputy waits for its round after fetching abroad | One message took 30.7 s. It now speaks within a second |
| Both rules held back only while the way is congested | Field 7320007, with a split and short queues, went from a p99 of 26 s to 75, with 8 false words and 74 readings unshown. Without shirkers it was 48 s, and without either 18. Both now rest for 16 s after any queue or split |

## What honest networks pay

20 fields of 60 to 110 nodes from 7320000, one run each, with all the rules and with none. The rest after trouble was chosen on these.
In the geometric mean the p99 is 1.06 times what it was, and the air 1.02 times. 13 held, against 14, and none left a reading unshown. There was one false word of shirkers in all.
On 12 fields from 7310000, before that rest, the seconds took 2% more air, and the other rules none.

Fields that jam move severalfold by chance. With three other seeds, the p99 of 7320007 was 50, 180 and 43 s without the rules, and 59, 38 and 177 with them. One run left readings unshown without, and two with.
That of 7320010 was 40, 12 and 37, against 18, 22 and 41. So a cost there is neither shown nor ruled out.

## ARP

200 nodes in one subnet, one group of all and 30 teams, split for 36 s. Addresses tried in vain each second, on both sides together: the worst, and after 25 s. One run each.

| | 20 are cut off | halves |
|---|---|---|
| Before | 1,129; 600 | 4,517; 3,900 |
| No sweep at all | 1,152; 300 | 2,070; 400 |
| One group's sounding serves another for 7/8 of a lap, and not half. Not kept | 1,155; 600 | 4,607; 3,800 |
| That, and 1,600 a second for a side's sweeps. The bound is kept | 1,155; 600 | 4,607; 3,550 |
| That, with 400 | 1,155; 600 | 4,363; 1,250 |

With three groups of 160 among 240, one side went from 2,407 to 1,829.

**So this is a bound, and no cure. Wrong guess: that the groups add up.** They share their soundings already, and the cost is the largest group's: halves of 200 need 1,540 a second to find a single pair in ten seconds.
A lower bound gives up that promise. The first seconds are musters and probes, which it does not cover, and a node counts only those whom it knows.
The cure is one multicast in place of a lap, which the drill can't carry yet.

For the same reason the halves of 48 are still late after twelve minutes. They would need 89 a second in place of 25, for as long as the split lasts, and halves of 72 would then be late.
