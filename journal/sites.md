# Healing between sites

**The problem.** In `sites.toml` the sites share thin pipes. After the heal the pipes filled, answers came
late, everyone asked again, and the pipes stayed full: seeds 2 and 4 of six never converged in time. Far peers
were retried at the pace of near ones, and up to 64 KB/s of pieces crossed for single members, probably because
a busy spell made the next site look near.

## What was tried

Simulated, one run for each seed, on 2464079, where seeds 4 and 5 broke convergence.

| variant | result |
|---|---|
| A: retries, bulk and pings wait longer for peers that may be behind a pipe | worse: 3 of 4 seeds broken |
| B: replay sends a far asker headers only; claims last longer; envoys are paced | 2 of 4 broken |
| A and B | 2 of 4 broken: the losing site fell over 12 epochs behind, and commits looped |
| and a steadier `nearest`, no pieces for single far askers, replay of up to 32 steps, slower tickets | 1 of 6 broken, by repeated Welcomes for one member |
| and a longer wait for a Welcome (**kept**) | none broken; settled in 22 to 32 s |
| and envoys who ignore a strained pipe | 21 to 42 s, with a higher p99 |

All of it applies only once a large group has found that it spans sites.

## Before and after a50bc30

| seed | settled, s | `shown_ms` p99, s | air, MB |
|---|---|---|---|
| 1 | 31.6 → **47.0** | 6.8 → 4.6 | 260 → **341** |
| 2 | never → 39.1 | 17.0 → 3.2 | 294 → 225 |
| 3 | 34.1 → 28.5 | 12.9 → 10.1 | 251 → 249 |
| 4 | 54.6 → 32.3 | 13.0 → **20.1** | 302 → 262 |
| 5 | 49.8 → 21.8 | 9.5 → 3.2 | 262 → 225 |
| 6 | 36.3 → 21.5 | 11.7 → 3.9 | 235 → 207 |

## Doubts

It was tuned on those six seeds; see below for others. The constants are first
guesses, and the changes were not measured one by one. The target of 4 s is far off: in seed 1 the losing site
goes on committing on its own branch for 40 s after the heal.

## Seeds that it was not tuned on

On seeds 7 to 30, ten broke a promise before the change and four after. But one of the four was of a new kind.
In seed 10 a whole site was never shown 68 messages. Of those who get a hello from another site, only 4 in 100
follow it up. Once all was quiet, such hellos were rare (about 50 in a minute), and the lot fell on nobody. Now a
node whose gap is 40 s old draws no lots. Seed 10 then passes, and no other seed's verdict changes.
