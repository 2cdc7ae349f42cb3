# Why the first port trailed the model

On 400 to 700 nodes the first port of the [next layer](network-layer.md) was nine times slower than the model in the median, and collapsed on four fields of ten.
The guesses were, in order: a wrong map, large hellos and pulls, probes and knocks, and handshakes. [The map](network-map.md) has what was built in answer.

All figures are simulated, one run each, on seeds that were then tuned on. A field is named by its seed: those from 5500000 are drawn with `--nodes 400..700`, and those from 770000 with `80..300`.
"20 s" means that the load was cut there, with 20 s of drain. One run says little: a change that could not matter has moved a p99 twofold.

## The tool

`--tables` ([drill](../crates/tidewater-drill/README.md)) counts each channel's datagrams by kind. The first port, on the first 20 s of two bridged fields and their drain, on the busiest uplink:

| share of the bytes | 5500020 | 5500044 | the model, all of 5500020 |
|---|--:|--:|--:|
| offered, of the channel's time | 1.35 | 0.60 | 0.53 |
| copies of messages | 16% | 12% or more | 22% |
| pulls of leaves, and their answers | 24% | 23% | 0.1% |
| hellos | 22% | 21% or more | 4% |
| probes, knocks and echoes | 18% | 15% | 6% |
| acks | 10% | 12% | 11% |
| handshakes | 7% | 3% | none |

On 5500020 more last-hop copies crossed that uplink than copies with a duty: 480 to 184. With a right map there are none.

## The causes

| cause | how it was seen | how it was confirmed |
|---|---|---|
| **The map took each /24 for a place.** A bridged or flat mesh of over 254 nodes has two or three, dealt at random. No subnet then had three quarters of the members, so none was ever surveyed | Last-hop copies on the uplinks, and then the drill's numbering | With subnets as wide as the node's own netmask, and no labels, 15 s of 5500020 fell from 44.9 to 1.5 s, and 20 s of 5500044 from 27.2 to 3.5. That build had the trunks and steady relays too, but fields under 255 nodes gained far less from it |
| **A crowd's first leaves were still spreading** when the load began: 170 bytes for each pair of members | The table | It is an effect more than a cause. With the map right, fetching them eagerly gave 2.2 and 5.4 s, and lazily 1.7 and 7.2 |
| **Nodes waited in their own queues on an idle channel.** In 770020 the channel was 7% used while readers waited 15 s. In 770010 it was 23% and 60 s | Tables of just those seconds | It was the link's: a rest that never ran out, and a longer route taken for a queue |
| **What the push missed took 10 to 30 s,** and held up its sender's later messages | The worst waits came in steps of 5, 8 and 12 s | Shorter waits gained nothing. Missing less did |
| **Many members pulled across one link.** In 770011, 55% of a jammed uplink was answers to pulls, and their repeats | The table | Then the next cause showed |
| **Listeners dialled abroad.** When 67 nodes of that cell restarted, handshakes and their hellos were 57% of the uplink | The table for those seconds | With envoys, 55 s of it left none unshown, where it had left 5,788. The next change was in the same build |
| **False threads.** At a heal every sweeper finds someone, and under loss takes that for the only link. In 770015, 75 nodes then each pushed all news across for 40 s | A count of crossings by sender and reason, from a trace | 80 s of 770015 fell from 37 to 5.0 s, and all of 5500020 from 49.5 to 13.1 |
| **A tree with one hub.** In 6700011, a star of thin links, one head sent 11 MB and its uplink was offered 1.65 | The table's busiest node | See the map's entry |

## Wrong guesses

- That the large group's map was *wrong*, for want of charts and a sieve. It was missing, for a reason that the model could not have had.
- That hellos are too large. They are about 240 bytes on the air to the model's 90, but with a right map they are under 5% of a thin link, unless many small groups span it.
- That what the state sends by itself is small. After a mass restart it is most of the traffic: in 5500044, handshakes, probes and the listening's hellos.

## Not done

No kind was made free in a scratch copy: the tables and the counts of crossings pointed at causes that could be removed outright. Nor was the port compared with the model kind by kind after the changes.
