# 12,000 real processes

**The question.** `full.toml` and `city.toml` keep every promise in the simulator. Do 12,000 real processes keep them too, and the p99, when at the peak one machine loses its power and another's nodes are destroyed?
One machine can't tell: 32 cores carry 1,000 nodes, a kill keeps unsynced writes, and [real processes have been three times as slow](real-processes.md) where the simulator showed nothing.

**The size.** A node needs 36 MB and about 15 ms of processor a second, and the relays carry 300,000 to 1.3 million datagrams a second. That is 430 GB, and 180 cores before the relays and the split.
So each run gets 50 machines of 8 cores, with 240 nodes on each, which is as dense as `main.toml` on 32 cores. Their network has an MTU of 1,500.

**The faults** come just after the heal, when the backlog is crossing. The history of a machine that is really destroyed would go with it, and nothing could be judged.
So a `destroy` event ends all nodes of one machine, and erases their disks, while its drill goes on. The power cut is real, and drops what was not synced.
