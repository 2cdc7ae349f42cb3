# 12,000 real processes

**The question.** `full.toml` and `city.toml` keep every promise in the simulator. Do 12,000 real processes keep them too, and the p99, when at the peak one machine loses its power and another's nodes are destroyed?
One machine can't tell: 32 cores carry 1,000 nodes, a kill keeps unsynced writes, and [real processes have been three times as slow](real-processes.md) where the simulator showed nothing.

**The size.** A node needs 36 MB and about 15 ms of processor a second, and the relays carry 300,000 to 1.3 million datagrams a second. That is 430 GB, and 180 cores before the relays and the split.
So each run gets 50 machines of 8 cores, with 240 nodes on each, which is as dense as `main.toml` on 32 cores. Their network has an MTU of 1,500.

**The faults** come just after the heal, when the backlog is crossing. The history of a machine that is really destroyed would go with it, and nothing could be judged.
So a `destroy` event ends all nodes of one machine, and erases their disks, while its drill goes on. The power cut is real, and drops what was not synced.

## The runs

One of each, on new seeds, at 1b0f2783. **That has [four changes to the network](network-combined.md), which are not all merged.** The power was off for 10 and 12 s.
The machines were virtual, and their tunnels used their own cores. In `city.toml` the host withheld up to 17% of the first one's time under load.

| | `city.toml`, seed 947001 | `full.toml`, seed 947002 |
|---|--:|--:|
| readings timed; never shown | 10.9 million; 0 | 13.3 million; 0 |
| `shown_ms` p50, p99, longest | 65, **1,127**, 42,750 | 403, **29,780**, 67,818 |
| `saved_ms` p99 | 11,103 | 22,788 |
| `rejoin_ms` p50, p99 | 10,281, 29,652 | 15,758, 43,001 |
| `rss_mb` p99; `cpu_ms_per_s` p50 | 41; 6.3 | 47; 13.0 |
| settled after the load, s | 0.7 | 12.1 |
| saved, agreement, order | held | held |
| convergence | **broken 4 times** | **broken 4,118 times** |
| removal | held | **broken, by one message** |

So the answer is no. Of the four in `city.toml`, the three that were looked at are in one group, among nodes that had lost their power.
In `full.toml` the air doubled at the split, from 66 to 130 MB a second, and never fell again. Whether the cores or the protocol kept it there was not traced.

**The removal is not traced.** In group 1059, node 6503 was asked to send at 104.0 s. Another member was asked for the removal at 105.0 s, and 6503 reported it at 105.7 s. At 106.5 s it reported a message as sent under the epoch before, and the removed member read it.
Either it sealed that message after the removal, which is a leak, or it sealed it before and reported that late. The events that would tell were not kept, by a mistake in fetching them.
