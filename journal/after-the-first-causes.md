# After the first three causes

What 0.4.0 does on new seeds, with both of the network's switches off, beside release 0.3.0.

## The swarm, at c0eef8f1

    tidewater-drill swarm --from 27013000 --seeds 600 --max-members 24

592 passed. The same eight fail in the same way on 0.3.0, and none has been traced.

| how | seeds | |
|---|---|---|
| wrong | 27013092 | A join is called applied in an epoch that lacks the joiner, whom nobody had removed. It may be the judge's mistake, as at 51200075 |
| stuck | 27013162 | After a lost disk a node holds a message, and is never shown it in turn. That looks like K58 |
| stuck | 27013664 | 17% loss, slow processors and a wipe. It has not drained after a minute |
| late | 27013076, -089, -200, -227, -605 | They agree after 8 to 29 s |

## Real processes and drawn networks, at 8809dd37

The two commits ran in turn on 32 cores of their own. The last column is how long those cores waited for their host, over the whole turn.

| `main.toml` | version | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2701101 | 0.3.0 | 92 | 231 | 1,538 | 201 | 1.75 | 39.3 | 8.4 | 19 |
| | 0.4.0 | 89 | 202 | 1,657 | 162 | 1.74 | 41.4 | 7.6 | 3 |
| 2701102 | 0.3.0 | 101 | 269 | 1,872 | 260 | 1.73 | 41.5 | 12.0 | 361 |
| | 0.4.0 | 543 | 2,946 | 7,835 | 3,911 | 1.91 | 44.1 | 14.7 | 2,114 |
| 2701103 | 0.3.0 | 102 | 247 | 1,502 | 229 | 1.72 | 41.2 | 12.5 | 10 |
| | 0.4.0 | 111 | 294 | 1,923 | 273 | 1.74 | 43.5 | 13.3 | 40 |

Every promise held in all six. In each pair the slower run is the one that waited longer for the host, so they show no difference in speed. The second pair was not run again. A node takes 2 MB more.

The drawn networks gave the same figures on both. Those of the second turn mostly ran out of time.

| generator and first seed | held | left readings unshown | p99 of the median run; of the ninth of ten; of the ninth of ten worst cells, s |
|---|---|--:|---|
| `fields.py`, 27011100 | 27 of 32 | 2 | 1.3; 26.7; 16.8 |
| `fields.py`, 27011300 | 31 of 32 | 1 | 1.0; 3.3; 3.7 |
| `sites.py`, 27012100 | 21 of 24 | 0 | 0.5; 2.9; 11.9 |
| `sites.py`, 27012300 | 20 of 24 | 0 | 0.5; 7.3; 11.9 |
