# What the fixes cost in steady chat

These runs of `main.toml` led up to the release. The cause of their long p99, jitter that passed for a router, was found later: [the network layer](network-layer.md) has the runs since.

## In steady chat

**The later fixes have made the slowest messages much slower.** This is `main.toml` on 1,000 real processes, with the commands below and the new seed 870341, before the fixes (`cd740aa`) and at `73ac10d`, the newest commit measured. These are all six runs, in their order,
on a machine of 32 cores that ran nothing else but shares its host. The host was not busy, the relay kept up, and every promise held in each.

| commit | p50, ms | p99 | max | `saved_ms` p99 | air × floor | datagrams, millions | `rss_mb` p99 | `cpu_ms_per_s` p50 | `disk_mb` p99 | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|
| cd740aa | 110 | 275 | 1,383 | 212 | 1.73 | 2.99 | 26.6 | 10.5 | 1.71 | 20 |
| 73ac10d | 154 | 1,571 | 36,258 | 389 | 1.80 | 3.29 | 28.3 | 11.6 | 1.73 | 13 |
| cd740aa | 109 | 274 | 1,533 | 228 | 1.73 | 2.99 | 26.6 | 10.3 | 1.68 | 6 |
| 73ac10d | 142 | 1,541 | 14,071 | 336 | 1.78 | 3.19 | 28.3 | 13.0 | 2.33 | 3 |
| cd740aa | 108 | 265 | 927 | 200 | 1.73 | 2.98 | 26.5 | 10.0 | 1.66 | 5 |
| 73ac10d | 151 | 1,563 | 11,523 | 396 | 1.78 | 3.19 | 28.4 | 13.5 | 2.20 | 5 |

**The p99 is nearly six times as long, and the longest wait was 12 to 36 s, against at most 1.5.** No earlier run of `main.toml` on this page had a wait as long as 36 s, and it was not traced.
By the medians, the p50 is 38% longer, and the p99 of `saved_ms` went from 0.2 s to 0.4 and that of `update_ms` from 0.7 s to 1.9. The fixes cost 3% more air, 7% more datagrams, 1.7 MB of memory, 26% more of a node's processor and 30% more disk.

The p99 was already as long with fewer of the fixes (`e4e37de`), on seed 860223. Every promise held in each run.

| commit | p50, ms | p99 | max | `saved_ms` p99 | air × floor | datagrams, millions | `rss_mb` p99 | `cpu_ms_per_s` p50 | `disk_mb` p99 | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|
| cd740aa | 121 | 317 | 1,319 | 283 | 1.77 | 3.20 | 27.0 | 12.2 | 1.82 | 31 |
| e4e37de | 146 | 1,539 | 11,890 | 368 | 1.82 | 3.43 | 28.3 | 14.0 | 2.26 | 4 |
| cd740aa | 109 | 279 | 1,265 | 237 | 1.77 | 3.19 | 27.0 | 11.1 | 1.78 | 4 |
| e4e37de | 171 | 1,567 | 14,098 | 467 | 1.82 | 3.42 | 28.3 | 15.0 | 2.12 | 28 |
| cd740aa | 117 | 309 | 1,260 | 266 | 1.77 | 3.20 | 26.9 | 12.2 | 1.81 | 21 |
| e4e37de | 144 | 1,561 | 15,082 | 374 | 1.82 | 3.43 | 28.3 | 13.8 | 2.08 | 16 |

There the p99 was five times as long as before the fixes, and the longest wait eleven times. `update_ms` went from about 0.8 s to 1.9 at its p99. That was not traced. The longer waits in crowds, which [the fixes for jams](bugs/bug-a-deep-queue-stays-full.md#cost) bring, are the first suspect.

The same was run at `03c35f6`, which lies between those two commits. That time the host was busy, so these figures can't be set beside those above. Every promise held in each run.

| commit | p50, ms | p99 | max | `saved_ms` p99 | air × floor | datagrams, millions | `rss_mb` p99 | `cpu_ms_per_s` p50 | `disk_mb` p99 | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|
| cd740aa | 173 | 1,280 | 3,023 | 1,525 | 1.80 | 3.23 | 26.9 | 13.1 | 1.7 | 562 |
| 03c35f6 | 793 | 3,216 | 20,818 | 3,294 | 1.86 | 3.43 | 28.6 | 15.8 | 2.0 | 1,494 |
| cd740aa | 250 | 832 | 1,695 | 953 | 1.80 | 3.22 | 27.1 | 14.3 | 1.8 | 843 |
| 03c35f6 | 408 | 1,921 | 18,716 | 1,151 | 1.84 | 3.42 | 28.6 | 16.9 | 2.3 | 774 |
| cd740aa | 263 | 1,160 | 3,490 | 1,347 | 1.81 | 3.23 | 26.9 | 14.6 | 1.8 | 768 |
| 03c35f6 | 356 | 1,875 | 20,484 | 910 | 1.83 | 3.38 | 28.6 | 17.9 | 2.2 | 444 |

The longest wait was 19 to 21 s, against 2 to 3.5.

## In steady chat, before the fixes for deep queues

`main.toml` on 1,000 real processes, before the fixes (`cd740aa`) and with the earlier ones (`efa7dd6`).
These are all six runs, in their order, on a machine of 32 cores that ran nothing else but shares its host. The seed was new. Every promise held in each, and the relay kept up. In a checkout of each commit:

    cargo build --release --locked -p tidewater -p tidewater-drill
    target/release/tidewater-drill scenarios/main.toml --seed 850117 --out run

| commit | p50, ms | p99 | max | `saved_ms` p99 | air × floor | datagrams, millions | `rss_mb` p99 | `cpu_ms_per_s` p50 | `disk_mb` p99 | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|
| cd740aa | 111 | 282 | 1,107 | 226 | 1.69 | 2.65 | 25.9 | 8.5 | 1.53 | 31 |
| efa7dd6 | 107 | 259 | 3,634 | 194 | 1.72 | 2.84 | 27.0 | 8.4 | 2.26 | 5 |
| cd740aa | 108 | 270 | 1,090 | 228 | 1.69 | 2.65 | 26.0 | 8.0 | 1.54 | 24 |
| efa7dd6 | 112 | 283 | 1,970 | 218 | 1.73 | 2.85 | 27.0 | 8.8 | 2.22 | 28 |
| cd740aa | 107 | 253 | 1,354 | 189 | 1.69 | 2.65 | 26.1 | 8.0 | 1.57 | 20 |
| efa7dd6 | 107 | 265 | 924 | 211 | 1.72 | 2.84 | 27.1 | 8.5 | 2.27 | 25 |
| target | | 180 | | 150 | 1.6 | | 25 | 7 | | |

**The p99 did not move by more than runs differ. But the longest wait was worse in two runs of three,** at 2.0 and 3.6 s against at most 1.4, and that was not traced.
The fixes cost 2% more air, 7% more datagrams, 1 MB of memory and nearly half as much disk again. By the medians, a node used 7% more of its processor. Both commits miss every target.
