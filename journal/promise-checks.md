# Checking the 41 promises: what held, and what broke?

[outside/promises](../outside/promises/README.md) judges real processes against [a frozen list](../outside/promises/PROMISES.md). Each pass is made by someone who wrote none of the fixes,
on new seeds, and every run counts. *Unusable* is no pass. A seed does not fix a run's timing, so one run of a profile says little about a rare bug. Add each pass at the end.

```sh
cargo build --release -p tidewater && python3 outside/promises/check.py --profile all --seed SEED
```

| commit | seeds | runs | held | broke | unusable |
|---|---|---|---|---|---|
| [cd740aa](#cd740aa) | various | 111 | 61 | 45 | 5 |

## cd740aa

The profiles grew while these runs were made, and every record was judged again by the final judge. They had 107,829 messages, 50,066 updates, 3,529 kills, 868 restores and 836 wipes.

| promise | what broke | where, and how often |
|---|---|---|
| 9 | A restored or wiped sender wrote to someone whom it had removed, who read it | `restore` and `restore-large`, 8 of 8 |
| 12 | Such a sender's messages were shown out of order, on sound links | `order`, 4 of 4; 21 runs in all, with every broken one of `large`, `harsh` and `dense` |
| 6, 7, 9 | Members who had been away were stranded for good, and formed a second group with removed ones | `turnover`, 4 of 5 |
| 6, 7, 16 | After a long split the group did not settle, ended as two, or nodes removed people unasked | `schism`, 9 of 16 |
| 25 | A wiped member marked an honest member's messages `after_removal` | `turnover`, 1 of 5 |
| 14 | A leave stayed pending for good | `schism`, 2 of 16 |
| 7 | Agreement took over ten seconds, and up to 26.7 | `single`, 4 of 4; `thread`, 2 of 3; `thin`, 4 of 7; `restore-large`, 1 of 4 |

`storm`, `late`, `catch-up`, `crash`, `small`, `split`, `absence`, `stale`, `leave`, `disk`, `expiry` and `revocation` held in every usable run.
