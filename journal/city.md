# The whole network

`city.toml` and `full.toml` have 12,000 nodes. The release had a p99 of 40 s on the first, and the present [network layer](network-layer.md) had been run on neither.
All figures are simulated, one run each, on seed 1, which was tuned on, unless they say otherwise. Times are p99s in ms.
