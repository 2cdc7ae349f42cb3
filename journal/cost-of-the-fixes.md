# What the fixes since 0.2.0 cost

eaf4b825 and ade9858a ran alternately on an otherwise idle machine of 32 cores, on seeds that nothing was tuned on. These are all the runs.
ade9858a still had [two changes that were taken back](network-budget.md#how-little-margin-the-tests-have), and lacks the fixes of what its testers found.

    target/release/tidewater-drill scenarios/main.toml --seed SEED --out run

| seed | | p50, ms | p99 | max | `saved_ms` p99 | air, MB | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1109001 | before | 95 | 239 | 1,998 | 216 | 487.7 | 36.3 | 9.9 | 12 |
| | after | 92 | 221 | 1,752 | 195 | 487.6 | 37.8 | 9.4 | 52 |
| 1109002 | before | 97 | 242 | 2,238 | 217 | 545.1 | 38.2 | 11.4 | 21 |
| | after | 106 | 272 | 1,725 | 264 | 546.8 | 39.7 | 11.9 | 95 |
| 1109003 | before | 90 | 208 | 1,563 | 168 | 445.8 | 35.8 | 9.5 | 8 |
| | after | 88 | 209 | 2,475 | 167 | 444.8 | 37.4 | 8.9 | 37 |

Every promise held on those 1,000 real processes. The p99 has not changed measurably, and a node takes 1.5 MB more.
The waits for the host include the simulations below. They were four times as long in each later run, and why is not known.

After each run, 30 fields of 80 to 300 nodes were simulated, from 61090000, 61090100 and 61090200.

| | held | broke `saved` | left readings unshown | median run's p99, s |
|---|--:|--:|--:|---|
| before | 80 of 90 | 2 | 1 | 1.6, 1.3, 1.6 |
| after | 82 of 90 | 1 | 1 | 1.6, 1.1, 1.5 |

61090217 left 8,941 readings unshown before, and 9,001 after: [the collapse](network-budget.md) is not mended.

## With the budget

The same method, against eaf4b825. The measured code was 9a06f029 with [the budget](network-budget.md#the-second-attempt). It still refused the ledger to unknown peers and had those with no seat wait, and it lacked the fixes of Y and Z and that of a returner's assents. These are all the runs.

| seed | | p50, ms | p99 | max | `saved_ms` p99 | air, MB | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1209001 | before | 113 | 306 | 1,642 | 322 | 553.5 | 37.1 | 13.4 | 147 |
| | after | 96 | 236 | 1,563 | 204 | 551.2 | 39.9 | 11.7 | 13 |
| 1209002 | before | 93 | 217 | 2,138 | 194 | 540.5 | 37.7 | 11.0 | 17 |
| | after | 100 | 251 | 1,592 | 244 | 541.5 | 40.2 | 11.7 | 11 |
| 1209003 | before | 92 | 226 | 1,845 | 199 | 511.4 | 36.9 | 10.7 | 4 |
| | after | 93 | 220 | 1,556 | 184 | 511.6 | 39.7 | 10.4 | 8 |

Every promise held. The p99 has not changed measurably, and a node takes 2.7 MB more. Then 90 fresh fields were simulated, from 63000100, 63000200 and 63000300.

| | held | broke `saved` | left readings unshown | median run's p99, s |
|---|--:|--:|--:|---|
| before | 76 of 90 | 1 | 0 | 2.1, 1.0, 1.6 |
| after | 77 of 90 | 1 | **1** | 1.5, 1.3, 2.0 |

**So these seeds show no gain, and one regression.** None of them collapsed before. 63000112 has thin links in series, and left 29 readings unshown. At 0542e441 it leaves **7,410**.
It was a jam of over two minutes before the budget, which just drained in time. Single runs with switches, close to that commit:

| | unshown | p99, s |
|---|--:|--:|
| with all rules | 7,410 | 155 |
| without the budget | 0 | 105 |
| without the rules for being short of air | 0 | 126 |
| without both | 0 | 90 |

Both lengthen this jam, and why was not traced. They are kept since the collapse that they end never drained. It was [traced and mended later](network-one-way.md).

## After the rules for one way

The same method, eaf4b825 against bbe6e4ce, which lacks [the rules for a longer route](network-one-way.md#a-longer-route-with-losses) and the last fixes to fixes. On the first seed both runs waited long for the host.

| seed | | p50, ms | p99 | max | `saved_ms` p99 | air, MB | `rss_mb` p99 | `cpu_ms_per_s` p50 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1309001 | before | 120 | 327 | 2,993 | 334 | 523.7 | 36.9 | 12.8 |
| | after | 122 | 317 | 1,877 | 302 | 525.8 | 40.4 | 12.7 |
| 1309002 | before | 92 | 219 | 1,812 | 194 | 494.8 | 36.8 | 10.9 |
| | after | 96 | 234 | 1,869 | 203 | 495.0 | 40.0 | 11.0 |
| 1309003 | before | 95 | 235 | 2,554 | 220 | 514.6 | 36.8 | 11.4 |
| | after | 97 | 261 | 1,650 | 252 | 515.9 | 40.2 | 11.4 |

Every promise held. The p99 was 7 and 11% worse on the two quiet seeds, which may be a real cost, and a node takes 3.4 MB more.
Of 90 fresh fields 75 held, against 74. Two left 10,044 readings unshown, against three and 40,073. None broke `agreement` or `order`, against two.

## At f60c31da

The same method, eaf4b825 against f60c31da, with no simulations between the runs. These are all the runs.

| seed | | p50, ms | p99 | max | `saved_ms` p99 | air, MB | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1409001 | before | 98 | 249 | 2,309 | 232 | 546.8 | 37.3 | 11.5 | 26 |
| | after | 97 | 233 | 1,490 | 209 | 546.2 | 40.9 | 11.7 | 3 |
| 1409002 | before | 97 | 236 | 1,742 | 214 | 564.3 | 37.1 | 11.6 | 24 |
| | after, **broke `saved`** | 107 | **449** | 2,395 | 467 | 581.1 | 40.9 | 13.8 | 28 |
| 1409003 | before | 91 | 215 | 1,564 | 179 | 481.5 | 36.6 | 10.0 | 7 |
| | after | 97 | 234 | 2,065 | 195 | 482.4 | 40.2 | 10.8 | 18 |

Everything was shown, and five runs kept every promise. A node takes 3.7 MB more. The p99 was 7% better, 91% worse and 9% worse, and processor time 1, 20 and 8% higher.

**On 1409002 the judge found `saved_too_early` twice,** among 6,049 messages.

    group 10: node 620 reported message e05793252b8b0fe6 saved at 109.294 s, naming [936, 308]; first shown to [node 801 at 108.711 s, node 674 at 108.711 s, node 308 at 108.718 s]
    group 212: node 286 reported message 415df3bc55301cd8 saved at 109.102 s, naming [562, 240]; first shown to [node 562 at 108.796 s, node 25 at 108.797 s, node 919 at 108.798 s]

Those times of "saved" are when the drill recorded it, after three others had been shown each. The judge goes by the sender's own date, which it does not print, and which must have been over 250 ms before the second showing.
In that run the drill's own relay was late by 81 ms (p99) and 7 s at most, against about 2 ms and at most 21 in the other five.
A stall that had the holders' events [written down late](drill.md#a-holder-that-was-written-down-late) would explain it, but that is a guess. The history was not kept, the run was not repeated, and neither the stall's cause nor a fault of the nodes is ruled out.

Then 30 fresh fields of 80 to 300 nodes were simulated, without labels, once each, from 77000000.

| | held | broke `saved` | left readings unshown | median run's p99, s |
|---|--:|--:|--:|--:|
| before | 29 of 30 | 0 | 0 | 1.25 |
| after | 30 of 30 | 0 | 0 | 1.21 |

77000029 broke `convergence` before. One field is no measurable gain, and this was a kind draw: eaf4b825 held only 74 to 80 of each earlier 90.

## Earlier figures

`main.toml` on 1,000 real processes, which share 32 cores and one virtual disk, run alternately with the first design, 35454d65. Each had its own drill, and nothing was tuned on these seeds.
These are all six runs. Everything was shown, and every promise held. They are of 0a866d3e.

| seed | | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 937001 | first design | 93 | 284 | 3,273 | 198 | 2.20 | 26.5 | 9.3 | 3 |
| | 0a866d3e | 93 | **232** | 1,509 | 201 | 1.78 | 36.1 | 11.3 | 38 |
| 937002 | first design | 98 | 298 | 2,558 | 208 | 2.21 | 27.2 | 10.3 | 2 |
| | 0a866d3e | 94 | **230** | 2,387 | 208 | 1.74 | 35.7 | 11.1 | 3 |
| 937003 | first design | 97 | 278 | 3,323 | 203 | 1.94 | 25.5 | 9.6 | 8 |
| | 0a866d3e | 92 | **217** | 2,773 | 189 | 1.73 | 35.8 | 10.8 | 3 |
