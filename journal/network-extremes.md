# Networks at the corners

**The problem.** `fields.py` mostly loads shared air, and `sites.py` thin links in series. A change could gain on both and harm what is neither, as the model `feeds` does under caps.
[`extremes.py`](../scenarios/extremes.py) draws four such corners with the same rules of fairness. A generator was chosen over a few files, so that there are always seeds that nothing was tuned on.

This is how the network did with both switches off, simulated, on seeds 0 to 7. Two runs of a kind show only that it can be hard, and give no rate.

| kind | seed | p99, s | worst cell, s | backlog's p99, s | broken |
|---|--:|--:|--:|--:|---|
| tight caps at heavy loss | 0 | 3.9 | | | |
| | 4 | 2.2 | | 5.4 | |
| bridged cells with no labels | 1 | 31.4 | 33.9 | 14.3 | |
| | 5 | 5.6 | 6.1 | 23.3 | |
| queues of 10 to 30 s | 2 | 0.2 | 0.2 | 5.9 | |
| | 6 | 23.6 | | 52.7 | the ten seconds |
| a group of 500, with 60 or 64 behind one link | 3 | 5.0 | 8.4 | 22.2 | |
| | 7 | 2.6 | 13.7 | 30.0 | the ten seconds |

Nothing was left unshown, but only one of the eight has a p99 under 2 s. None was traced.
The caps are drawn at 48 to 256 kbit/s. Fairness then widens most, mainly for the keys of a heal, so that they end between 115 and 1,933, and 317 in the median of 50 draws.
