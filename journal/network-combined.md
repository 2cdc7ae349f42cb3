# Four changes to the network, together

Each was built by itself on 1bb6a2ac, and gained on the seeds that it was tuned on. The branch `network-combined` has them all.

| change | gain |
|---|---|
| [Small fields](network-blindness.md) | Seven of the ten fields that broke `saved` were run again, with all four changes, and none did |
| [The city](city.md) | A cut of `city.toml` with 150 places: a p99 of 87 ms, from 4,575 |
| [Large fields](network-large.md) | Field 8430000: 10 s and nothing unshown, from 100 s and 9,158 readings |
| [Steady chat](steady-tail.md) | Texts take 55% of their bytes, and repairs come sooner |

**Together they failed nine simulated tests that had passed,** and one known issue stopped showing its bug. One rule was the cause of two, and was taken out. These were left:

| test in | what happened at 1b0f2783 |
|---|---|
| `advances` | A returner wrote to someone who had been removed a second before |
| `restarts` | On a busy channel a message was still not saved after two minutes |
| `overlay` | A restored node still waited after a minute. A route of 2.4 s passed for a queue |
| `jams` | A wiped node behind a cut left two readings unshown |
| `links` | A send was refused as busy |
| `crowds`, `files::links` | 51,496 bytes against a limit of 50,000; 70 ms against 66 |

To call those known issues would have kept the gains, but a fault test that fails is mended in the system. So subsets were run against the simulated tests, each until its first failures:

| with | failed |
|---|---|
| none | `jams::hundreds_on_thin_and_lossy_radios_agree_in_ten_seconds_on_these_seeds::test_case_12_13_expects` |
| small fields | `advances::a_removal_that_is_made_while_a_returners_ledger_is_coming_holds_for_what_it_writes_next`, `advances::a_returner_talks_with_the_members_of_today_before_its_ledger_has_come`, `overlay::a_removed_member_cannot_talk_a_restored_node_out_of_waiting_for_a_large_group`, `regressions::hub-full-of-relayed-handshakes` |
| small fields and the city | `advances::a_removal_that_is_made_while_a_returners_ledger_is_coming_holds_for_what_it_writes_next`, `advances::a_returner_talks_with_the_members_of_today_before_its_ledger_has_come`, `overlay::a_removed_member_cannot_talk_a_restored_node_out_of_waiting_for_a_large_group` |
| steady chat | `draining::a_wiped_node_finds_a_lossy_way_to_a_member_whom_only_one_other_hears` |

**So none of the four is merged.** The one late seed without them [did become a known issue](changed-tests.md#harsh-on-seed-13).

**The mistake** was to join them late. Each moves the same few estimates of a queue, and each was large before it met the others. To go on, merge one rule at a time, and run all the tests after each.

## On real processes

`main.toml` with all four, at 659f18e4, run alternately with the first design on new seeds. Every promise held in the five runs that ended. **It shows no gain** on the 217 to 232 ms that another host gave without them.

| seed | the first design's p99, ms | with all four | waited for the host, s |
|---|--:|--:|--:|
| 948001 | 312 | 246 | 23; 16 |
| 948002 | 283 | 627 | 3; 531 |
| 948003 | stopped after 300 s | 461 | 221; 3 |
