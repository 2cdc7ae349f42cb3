# Agreeing after a heal

**Built, measured, and not merged.** [The patch](agreeing-after-a-heal.patch) applies to 00f435a9. It takes `harsh.toml` from 7 late seeds of 32 to 1, with four narrowed mends made whole again. [Three tests are red](#why-it-is-not-merged) with it.
It includes [split-is-no-cut.patch](split-is-no-cut.patch), so apply only one of them.

**The problem.** The 13 test seeds of `harsh.toml` [hold by their course](held-back.md#three-mends-were-then-narrowed), and about one in five others is late (K103). All figures here are simulated.

## What the last member waits for

Every frame and every change of keys was logged in the group of 200. As a rule half of it has the merged ledger within 2 to 3 s. The rest of the time goes to queues in single radios, which the heal itself fills.

| cause | how it showed | in the patch |
|---|---|---|
| **All greet all.** Whoever had left a reader out of a push owed it a hello. `MOST_OWED` bounded only the debts for lost frames | 4,600 unasked hellos in the first 2 s, and then their answers. The senior greeted nearly all 80 of the other side, and its round trips stood at 2 s | In a large group that bound holds for both |
| **Rosters were spelled out.** A push from the other side names an epoch whose ledger is lacking. Its reader at once asked for the roster in full, often twice, in the most pressing class | 6.7 kB each, where the updates take 2 to 3 and are needed anyway. One relay sent about twenty in 3 s, on a radio of 32 kB/s | The updates come first, unless the roster fits one datagram or the ledger has many pages |
| **One peer was asked at a time.** The next had to wait 4 s unless the first was mute, and nobody counts as mute while a queue is suspected | A straggler waited 3 s for 500 bytes, while over a dozen others told it of that head | On radios of their own, the next is asked after four round trips with nothing |
| **The sides had become places,** so keys were left to a head for 1.5 to 3 s | Members knew of a better head, and asked nobody | No such wait where only a split has parted radios of their own. And a split is no longer taken for a cut |
| **First leaves came with the refreshes** that the commit lacked | Answers of 4 to 10 kB | A large group fetches none while a commit is lacking |

Rivals follow from those. Juniors' turns come about 6 s after the heal, so a senior's commit after 4.6 s or more mostly gets one.

## What it gains

`harsh.toml`, seeds 88001 to 88032. Nothing was tuned on them, but the third row was built after the second had been seen. The times are the slowest group's `settle_ms`, which an update during the heal can prolong without a breach.

| | late | over 8 s | median, s | mean | slowest | commits | `shown_ms` p99, mean |
|---|--:|--:|--:|--:|--:|--:|--:|
| as it is | 7 | 27 | 9.2 | 9.9 | 17.9 | 2.6 | 8,201 |
| the five mends, and no narrowings | 2 | 14 | 7.8 | 8.2 | 14.0 | 2.0 | 6,185 |
| **and a split is no cut: the patch** | **1** | 10 | 7.5 | 7.6 | 10.8 | 2.0 | 5,285 |

**The aim was under 8 s on nearly all, and a third miss that.** At one late seed in 32, a new course would still turn one of the 13 red about one time in three. The second row did so on seed 13.

The mends were not measured one by one, for want of processor time. With the narrowings out, on the same file cut short:

| | seeds | late | median, s |
|---|---|--:|--:|
| no mend | 101 to 132 | 5 | 9.3 |
| the first four | seven of its worst | 1 | 7.4 |
| all five, with updates asked for at once | the same | 0 | 7.3 |

Fields, as it is → the second row above. The patch as a whole was not run on these.

| | held | with readings unshown | p99: median, s | ninth of ten | that of the worst cell |
|---|---|---|---|---|---|
| 40 fields, from 88100000 | 35 → 35 | 1 → 1 | 1.9 → 2.1 | 15 → 11 | 17 → 14 |
| 8 sites, from 88101000 | 8 → 8 | 0 | 0.30 → 0.28 | 0.37 → 0.38 | 2.6 → 1.7 |

**So fields hold no more often.** Their failures were not traced here, and nothing was run on real processes.

## Why it is not merged

Of the 2,919 simulated tests that depend on the link, 2,916 pass, with all 13 seeds of `harsh.toml` and the swarm's 300. The longest tests, and those on real processes, were not run.

| red | |
|---|---|
| `simulated::fifty_whose_route_grows_as_losses_begin…`, the swarm's seed 148 | It leaves readings unshown. So do 5 of 16 other seeds, with the patch or without (I153). But with it they leave 63 in all where they left 31, and the median p99 is 39 s where it was 35. Its shared air passes for radios of their own, so the earlier second request may cost something there. The rule for held acks [has moved this seed before](stalls.md). Neither was tried apart |
| `settings_backups::what_was_accepted_blocked_and_deleted_outlasts_a_wipe_and_a_restore` | On seed 1 the wiped node lacks its block and its deletion after two minutes. Not traced. [Another change of the network](network-one-way.md#not-traced) once did the like |
| `jams::known_issue_members_agree_in_ten_seconds_while_a_backlog_crosses_a_thin_pipe` | All 32 seeds now hold, so it should become a plain test |

With the second row alone, K94's three seeds drained as well. That is chance: with the patch its test fails again as expected, and three of six other seeds jam.

The patch has one new test of its own, of the air that hellos and requests take. Its scenario gives 2.5 MB without the patch, where 2.2 are allowed. The other four mends have no test yet.

## A second try at merging it

**The settings were a true loss, and older than the patch.** [It is fixed](bugs/bug-a-block-waited-for-calm-air.md).

**Seed 148 was not mended.** Each of the five mends was taken out by itself, in one run of that seed:

| without | nothing | the second request | the bound on hellos | the updates first | the head's wait | the rule for first leaves | all five |
|---|--:|--:|--:|--:|--:|--:|--:|
| readings unshown | 26 | 25 | 26 | 26 | 26 | 0 | 0 |
| the longest wait, s | 74 | 74 | 74 | 74 | 74 | 63 | 74 |

So the patch was tried without the rule for first leaves, which is `is_unsettled` in `asking::request`. That had the whole of `.ci/run`, with the thin pipe's known issue as a plain test.
**One test was red:** `slowness::a_large_scenario_of_the_first_swarm_holds_on_other_seeds_than_its_own`, whose seeds 2 and 7 took 16.8 and 15.6 s. They were not traced. On other seeds its scenario is no worse:

| `large-5`, seeds 9 to 40 | as it is | the patch | without the rule for first leaves |
|---|--:|--:|--:|
| late, of 32 | 3 | 1 | 2 |
| mean time to agree, s | 5.2 | 4.1 | 4.3 |

So both tests pass by their course. One of the many subsets of the mends would probably pass everything, but to look for it would be to choose code by its seeds, and none was merged.
The cure for splits by itself passed all but seed 7 of `harsh.toml`, with two slow tests and the longest unfinished.

[On new seeds](figures.md#with-and-without-the-mends-of-a-heal) that variant takes `harsh.toml` from 5 late of 24 to 1.

**To merge it,** mend I153, or trace those two seeds of `large-5`. Until then the four narrowings stay.

## Wrong guesses

- **That the bound on hellos, the second request and the leaves would do.** On seven seeds of a smaller file they changed nothing: the median went from 9.1 s to 10.0. With fewer hellos, the spelled-out rosters grew to as much air as all messages. That run's build may also have been unsound.
- **That the jams of fields have the same cause.** They may, but these mends don't end them.

## What is left

- The senior commits after 3 s on average, and can have all that it needs after 1.5. It waits for leaves from members who turn out to have none for it, and for second copies of a ledger that it holds.
- From the ninth member in ten to the last takes 1 to 2 s, and sometimes 5. In the runs that were read, the last were those whom the push had missed, and joiners, who fetch 30 kB.
