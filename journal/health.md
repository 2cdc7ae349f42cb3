# Who needs attention?

`peers` listed IDs. Half a minute after five nodes had stopped, `doctor` said that 36 of 39 answered, where 34 did. Nobody could see a colleague's disk or release, or who had never switched on.
Figures are simulated, on seed 1, by `cargo test -p tidewater-drill --test promises health -- --nocapture`.

## Whose word

| option | for | against |
|---|---|---|
| Each pushes its state now and then | The page is full at once | 500 × 499 copies a round, with nobody looking |
| A few bytes in each hello | No frame | Only a few neighbours get hellos, and all would pay |
| One member of each place collects signed reports | By estimate a fifth of the bytes on a thin link | A signature, a store and a second protocol. A collector can hide anyone, and an age needs a nonce from each looker |
| **The looker asks each member in person** | The session says who speaks. The link is measured by the same exchange | A handshake for each member, once. It shows only what one node reaches |

Only the last was built. The node already knows its disk, since its driver tells it, so the API's host has no part in this.

## The pace

The lowest class orders only the sender's queue, and its streams begin at 26 kbit/s for each place, which fills a link of 24. So questions have a gap of their own: 40 ms, or the square of the last round trip over that.
On the reference link, 10 members took 0.8 s. 500, of whom 100 were off, took 37 s, in which the looker sent 121 KB.

| 48 members at four sites, 5% loss | p99 of text alone | while they look | all asked in |
|---|--:|--:|--:|
| 24 kbit/s, one at the base | 646 ms | 656 | 79 s |
| 24 kbit/s, one at a camp | 646 | 716 | 159 s |
| 250 kbit/s, twelve look | 146 | 146 | 10 s |
| the same, each slower by a third for each other who has asked it (landed) | 146 | 146 | 25 s |
| 24 kbit/s, twelve look | 646 | 1,550 | 209 s |
| the same, slower so | 646 | **1,060** | not in six minutes |

## Wrong guesses

- **A missing leaf does not show that someone has never started.** In a large group that is in use, first leaves are fetched seldom. So they must also have been tried in vain, and the word is *never seen*.
- **The failure detector is too slow to wait for.** A question first stayed open until its member was suspect. But tries at the silent are rationed, and 300 who had never started took 581 s.
  Now one is open for half a second, and ten seconds without any word is "no answer".
- Against the looker's clock, one wrong clock would mark all others. So clocks go by the median.
