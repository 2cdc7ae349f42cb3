# Checking from outside

**The problem.** The drill and its verdict were written beside the node, so they may share its blind spots.
The first check, which has [since been merged into the second](two-judges.md), was written from the documents alone, and sees only what a client sees.

**Choices.** No other design was built, so there are no rival numbers.

- Only two nodes lose a disk in a run. A client can't tell which disks held a message, so with three it would have to
  guess at excuses. The price: losing every holder is never tried.
- Each node has one client, whose requests never overlap. That makes send order a fact of the record.
- "Saved" and "settled" are held against the relay's own partitions, not only against the holders that the node names.

**What it found,** in 88 runs of 14 to 20 nodes over a changing main:

| finding | how often | since |
|---|---|---|
| `after_removal` on messages of someone who was never removed: the reader had not yet heard of their join | 10 of the first 42 runs | fixed; none in the next 46 |
| After a heal, at 2% loss, one node took in almost nothing for ten seconds, and the group converged in 10.7 s | once, in the first 42 | cause not established; the slowest of the next 46 took 5.0 s |
| A join was `applied` though no epoch ever listed the joiner, who was removed 0.1 s later | once | the API's sentence changed, and check 9 with it |
| A removal was `applied` and `settled`, and ended `refused: starter_lost_seat` | once | The documents disagreed: the ledger's rules allow this when all who held the removal are removed too. They now all say so, and check 15 excuses that case alone. The record was lost, and three more runs of seed 65 did not show it, so it is not known that this was that case |

**Its own false alarms.** Each was fixed in the check, and the tampered records still fail.

- It wanted every `applied` to name an epoch, but a starter that is out has none.
- It did not count founding a group as being given a seat.
- It took a restored node's own earlier life for a member in reach that knew of a removal.
- It objected to a settled leave that ended refused because someone else's removal had ended the same seat.

## Repeated on 9b971c4

Six new seeds, each run once, three at a time on a busy machine, with the time to converge judged. No check failed.
Later commits, from a50bc30 on, are not covered by these runs.

| seed | loss | forks | 400 epochs caught up in | converged within | checks that held |
|---|---|---|---|---|---|
| 31 | 2% | 24 | 3.7 s | 1.1 s | 26; no case for 16 |
| 32 | 2% | 21 | 4.4 s | 0.6 s | 27 |
| 33 | 10% | 21 | 6.0 s | 1.9 s | 27 |
| 34 | 5% | 19 | 4.7 s | 0.8 s | 26; no case for 16 |
| 35 | 2% | 27 | 1.8 s | 1.1 s | 27 |
| 36 | 2% | 18 | 2.6 s | 1.1 s | 27 |

**An independent review of 57b93c2: check 15 was weakened.** The brief allows an update to be refused, and checks 6, 9
and 14 are as they were, so none of the five promises is checked less. But:

- The API promised that a settled removal is done. The promise and the check were narrowed after a failure whose
  record was lost, so nothing shows that the old check was wrong about that run. That failure is still unexplained.
- The excuse is wider than "that case alone". The documents require that the holders *were removed*, by people who
  *lacked* the removal. `_holders_fell` requires only that each was named in some request, at any time. Four tampered
  records fail the old check and pass the new: the holders all remain members (the record of
  `test_a_settled_removal_may_fall_with_all_who_held_it`); the requests got no answer; the holders left of their own
  accord; the requests came from someone who held the removal.
- The threat model still says to "treat a removal as done only once it is *settled*", without the exception.

To be as strict as the documents, the excuse has to see each holder's seat ended by someone else, who had not yet
reported the removal. The six runs do not lean on it: their records pass the old check 15 too, and it would have
covered none of their 127 settled removals.

**So check 15 is back as it was**, with no excuse. It is now stricter than the documents. If it fails again, keep the
record: it will show whether the cause is the documented case.

After the last change to the node, seeds 51, 52 and 53 ran once each with the strict check. Nothing broke; check 16
had no case in two of them.

## A group of 72, and eleven more checks

Groups of 64 or more had come to commit and heal by other code, which no run here reached. `--large` does. Checks 28 to 38
are for what the documents had promised meanwhile.

**My mistake: the relay jammed.** The first seven large runs all missed the ten seconds, by 18 s to never. I had measured the
relay's lateness only after it read a datagram, and got under 0.8 s. From the kernel's time of arrival it was, in the seventh, 1.1 s at the
median and 12 s at p99: one thread carries about 8,000 datagrams a second. Those runs say nothing about time. The relay is
now a process for every eight nodes, with the same faults, and each run prints its delay. No check or limit changed.

| what the jammed runs showed all the same | since |
|---|---|
| The only member in the best head left, and all others sent tickets for that head for 60 s | 0c42e5c is meant to cure it |
| The same for 40 s, where that member had been removed and invited again (seed 611, 8948b0b) | **open**: not seen again, and not fixed |
| Three leaves stayed `pending` long after the group had carried them out | 4acae01; not seen again |
| Once (seed 633) the mesh stayed jammed, and the group had not settled after 90 s, which failed eleven checks | **open**: traffic did not fall when it was delayed by seconds |

**On 563cd7d.** Six runs of 14 nodes (seeds 621 to 626, the first four with the old relay) broke nothing, and converged within 1.7 s.
Nor had six (601 to 606) on 8948b0b. The large ones are seeds that had failed with the jammed relay, each run once more:

| seed | loss | epochs of 64 or more | 400 epochs caught up in | converged within | with a member that has one link (check 32) |
|---|---|---|---|---|---|
| 611 | 2% | 232 | 7.9 s | 2.6 s | **11.2 s** |
| 612 | 10% | 139 | 10.0 s | 0.9 s | **45.7 s** |
| 631 | 2% | 199 | 9.3 s | 1.4 s | **15.1 s** |
| 632 | 2% | 190 | 10.8 s | 3.9 s | 9.5 s |
| 633 | 5% | 227 | 1.1 s | 2.6 s | **57.3 s** |

**Check 32 fails in four of the five, and that is open.** No other check fails. In 612 and 633 all others were level within 8 s.
The member with one link then sent ticket after ticket, the group made a commit for each, and no Welcome reached it until
its one neighbour made the commit. In all four, only a Welcome of that neighbour's ever arrived.
The trial follows the 400 epochs at once, when half the group or more is still behind, so 611 and 631
measure that catch-up too. In a group of 14 the trial took at most 2 s in these twelve runs.

**Since [ties and proxies](large-meshes.md)** seeds 612 and 633 have run once more each. No check failed, and the member with one link
took 1.3 and 2.1 s. Seeds 611 and 631 were not run again.

## Wire version 3, and three more checks

Checks 39 to 41 are for what was newly promised: no false accusation of twins, a removal from an old backup, and a death in a group of three.
The last two need a third lost disk and a node that stays dead, so they have five nodes of their own, and the main run is as it was.
Each was tried once on an earlier build with wire version 2, and failed: the joiner's seat was overturned, and the later message was
never saved. Each passed its one trial on a build from shortly before 2c7d921. Check 39 has failed only on tampered records.

**My mistake: no index was ever deleted.** The search for plain text used to come last, so it missed the disks that had been wiped
or restored, and the deleted index. It now comes before each deletion too, and check 27 demands that there was an index to search.
That failed at once (seed 801): a node makes its index only when the app is first used. So **no earlier run tried that a deleted
index is rebuilt**, though check 36 said so. The node now reads its conversations first. Seed 801 was run again for that reason alone.

**The API said more than the node does,** and its text has been corrected. OpenAPI said of `saved` that all earlier messages are on three disks too. Check 41 shows one
that is on two, as [the promises](../docs/promises.md#1-saved) allow. Check 18 keeps to the old text, since nobody stays dead in the main run.

**On 2c7d921,** with 14 nodes, on 32 cores under a load of 18 to 106:

| seed | loss | forks | 400 epochs caught up in | converged within | with one link | checks |
|---|---|---|---|---|---|---|
| 801 | 5% | 22 | 3.3 s | 0.6 s | 1.1 s | **27 failed**, as above; no case for 16 and 30 |
| 801 again | 5% | 25 | 3.4 s | 1.1 s | 0.4 s | all 41 held |
| 802 | 10% | 29 | 2.7 s | 2.4 s | 1.7 s | 40 held; no case for 16 |
| 803 | 10% | 32 | 3.0 s | 0.6 s | 2.4 s | all 41 held |
| 804 | 2% | 22 | 2.2 s | 1.1 s | 1.3 s | 40 held; no case for 30 |

**On 6f65f37,** on a busy machine, seeds 805 to 807 of 14 nodes and seeds 811 and 812 of `--large` failed no check. Three of the five had no case for
one check. The large groups converged within 4.7 and 5.1 s, and their members with one link in 2.5 and 2.8 s. Two later changes to the node, on ties from people
without a seat and on stale answers with a ledger, have been only through the short run in the tests.

## A new user

We made a minimal Debian 12 with debootstrap, gave it a user with `sudo`, and followed the README in a fresh clone.

- `scripts/demo.sh` installed the compiler and asked for Rust, which that release does not package. **Fetching Rust was not tried**,
  here or on a release that has rustup: we lent it a toolchain. It then built, served the demo, and left no process or file at Ctrl-C.
- The two nodes by hand chatted as written.
- **The browser tests failed.** The script installs Debian's Node.js, which is 18, and Playwright refuses that. Our own machines had
  20, so the README's "run on Debian 12" had never met it. The script now has npm fetch a later one, and all 25 pass there.
- The tests' other tools installed. The `rust` part of `scripts/test.sh` was not run there, and the other parts used the demo's build.

Later we did it again, in a new Debian 12 that had only `git` and `sudo`, and lent it no toolchain. `scripts/demo.sh` installed the certificates, the C compiler and
Debian's `rustc-web` 1.96, built, and served the demo. That version is among the security updates, which a usual installation has; the release's own 1.85 is too old.
`scripts/test.sh` installed all that it needs, and ran every default part. One of the 70 browser tests found an English "at" on a Spanish screen, which two more runs of it did not
([a likely cause](bugs/bug-english-on-a-spanish-screen.md)). Two Rust tests of the protocol failed, as they did with our own compiler. Rust through rustup, as on Debian 13 and Ubuntu, has still not been tried.

## The protocol, as another implementation would read it

A throwaway peer in Python followed [protocol.md](../docs/spec/README.md) with other libraries. It shook hands with a real node, fetched the
ledger, a proof and a message, checked every hash and signature in them and the tally, gave a receipt, and sent a brief. All of that
worked at the first try, though its author had read the code. It did no MLS, which OpenMLS covers, and no rebase. Reading the page
beside the code found one wrong rule, that `most` counts pieces where it counts bytes, and a dozen that were missing. The worst was whose
index an `unknown` carries.

## Stopgaps, and a settled removal that fell

Checks 42 to 46 are for stopgaps, `left_out`, and a removal that waits in a backup. The first four have failed only on tampered records.
Check 46 was tried once on 3466000 and failed: the member who had been invited again never got the restored node's message.

**Two holes in 1b7164a,** which took a stopgap's roster from its sender's event. That roster was held to nothing, so a node that left a member
out would have owed them nothing. And check 9 took a stopgap for evidence that an update had been carried out. Both are closed.

**My wrong guess:** that `seat` events give a node's whole ledger. The one with which it first learns of a group gives none, which the API's
documents do not say. My first versions of 42 and 45 failed three trial runs for that reason, and the same records pass now. For late joiners and
wiped nodes they may have only bounds; `left_out` was held to one exact number in 95% of the cases below.
Those three trials and a large one (seeds 901 to 903 and 911), on a build from before the last changes to the link, broke nothing.

**On 8edffc1,** each seed once, on 32 cores under a load of 40 to 63:

| seed | nodes | loss | messages | forks | stopgaps | 400 epochs caught up in | converged within | with one link | checks |
|---|---|---|---|---|---|---|---|---|---|
| 921 | 14 | 5% | 484 | 17 | 12 | 1.3 s | 0.6 s | 2.3 s | all 46 held |
| 922 | 14 | 5% | 431 | 19 | 9 | 1.2 s | 1.1 s | 1.2 s | all 46 held |
| 923 | 14 | 5% | 499 | 27 | 7 | 0.9 s | 0.9 s | 1.6 s | 44 held; no case for 16 and 30 |
| 931 | 80 | 5% | 487 | 23 | 81 | 0.7 s | 6.6 s | 2.3 s | **15 failed**; no case for 16 |
| 932 | 80 | 2% | 535 | 31 | 93 | 0.8 s | 1.8 s | 3.8 s | 45 held; no case for 16 |

In all: 87 kills, 56 pauses, 21 splits, 7 holds, 5 restores and 5 wipes. Of 69,748 showings, 42% had a `left_out` above 0, though everyone was honest.

**Check 15 failed for 2 of 258 settled removals,** and this time the record was kept. A small group was split from 108.6 to 113.8 s,
and one side's members were nodes 15, 25, 35 and 51.

| at | what happened |
|---|---|
| 112.3 s | 25 removes 35, and 15 removes 51. On the other side, 65 removes 25, and 5 removes 15 |
| 112.6 s | The removal of 35 is settled. The members 15 and 51 hold it, and 51 has entered the epoch that carries it out |
| 112.7 s | 51 hears of its own removal, and is out. That removal is settled at 112.9 s, when the member 25 holds it |
| 114.1 s | After the heal, both are refused with `starter_lost_seat`. 35 and 51 stand again, also in 51's own ledger |
| 115.6 s | 51 has been asked about the removal of 35, and withdraws it. 35 is a member at the end |

The removal of 51 fell as documented: its starter and its holder were removed by people who lacked it. The removal of 35 did not. Its holder 51
was put out by someone who *held* it, and by a removal that fell too. So 51 got its seat back, having dropped a settled removal.
That follows the rules for [a node that is put out](../docs/spec/ledger.md#taking-updates), and breaks no promise: the removals were on the losing branch,
and their starters were told. But the promises, the API and the threat model of that commit gave a narrower exception than the node has. By this record, a settled removal
falls if its starter is removed by people who lack it, and every other holder is out by then, *by whichever removal*. The check is unchanged, and the seed was not run again.
The three documents have been corrected since. The node has not, so the check can fail this way again.

**An excuse that is too wide.** Checks 6 and 14 pass over a person for whom the sender ever withdrew a question, also in messages from before that.
A search of these five records found 15 such cases for check 6 and 5 for check 14. In none did the epoch list the removed.

## Repeated on 0496813

One fix to the node came after 8edffc1, on the hello of a reader whom no ledger names. No check aims at it, and it is not about
seed 931's failure, which stands. Each seed ran once, side by side on 22 cores, while the machine's load fell from about 150 to 58:

| seed | nodes | loss | messages | forks | stopgaps | 400 epochs caught up in | converged within | with one link | checks |
|---|---|---|---|---|---|---|---|---|---|
| 941 | 14 | 2% | 460 | 26 | 10 | 1.6 s | 0.5 s | 1.3 s | all 46 held |
| 942 | 14 | 2% | 477 | 21 | 10 | 0.6 s | 0.8 s | 2.8 s | all 46 held |
| 943 | 14 | 2% | 486 | 22 | 6 | 0.8 s | 0.8 s | 1.9 s | 45 held; no case for 16 |
| 951 | 80 | 5% | 528 | 23 | 72 | 0.7 s | 3.5 s | 2.2 s | 45 held; no case for 16 |

In all: 44,727 showings, 69 kills, 42 pauses, 15 splits, 6 holds of 3 to 14.5 s, 4 restores and 4 wipes. No seed drew 10% loss.
Only 951 withdrew a question, and it passes checks 6 and 14 also without their excuse for that.

**An independent review of 940f872: no check was weakened.** Check 9 is stricter, and the other 40 that existed judge as before. The old judge and the new were
given the 239 tampered records of both versions: they differ on three, which only the new check 9 catches. The new aside comes last, so the
workload before it is the same. Two of the new checks have a gap. Check 44 counts the 30 s from the sender's own event, and not from the stopgap's making.
Check 46 does not confirm that the removal was still unsigned when the backup was made.

Reading the list beside the README and the promises found what are now its rows 56 to 58. They are not checked here.

## After the new core: flat commits, push and anti-entropy

Checks 47 to 54 are for what this design promises besides: the head on disk, listening after a start, `ahead`, `late`, roll calls and requests.
The rows that are not checked are now 55 to 65. Each seed ran once, with time judged, on machines of 8 cores that ran up to five small runs or one large.

| commit | seeds | nodes | checks | converged within | with one link | failed |
|---|---|---|---|---|---|---|
| 6f7d170 | 1001 to 1006 | 14 | 46 | 1.1 s | 0.5 to 1.7 s | none |
| 6f7d170 | 1011, 1012 | 80 | 46 | 1.9 s | 4.4 and **11.4 s** | **32** in 1012 |
| 6df868e | 1101 to 1106 | 14 | 54 | 1.4 s | 0.4 to 1.9 s | **11** in 1102; 48 in three, falsely |
| 6df868e | 1012, 1111, 1112 | 80 | 54 | 2.4 s | 9.3, 4.3 and 7.5 s | 48 in one, falsely |
| d21a642 | 1201 to 1210 | 14 | 54 | 1.2 s | 0.2 to 1.9 s | **15** in 1203 |
| d21a642 | 1211 to 1213 | 80 | 54 | 2.7 s | 0.3, 8.9 and 4.0 s | none |

**Check 32: a member with one link takes long to find it.** In seed 1012 it had no session with its one neighbour. It gave up on most other members
within 5 s, first reached that neighbour after 10.2 s, and a second later all agreed. The design before took 2 to 4 s in this trial.

**Check 11: a replay.** In seed 1102 the group made its 400 epochs within seconds of the node's death. Back again, the node entered heights 275, 276, 281, 282
and so on up to the head, and counted 83 commits where 16 are allowed. That took 1.1 s, and nothing was lost. It looks as if a peer still had those
commits queued for it, but we did not trace that.

**Check 15: a settled removal fell, as documented.** During a hold, 3 removed 2, and 8 held that. On the other side 10 removed 3, and 4 removed 8, who also left.
The only later holder had been removed by 3. All fourteen nodes got `removal_fell`. The check stays stricter than the documents.

**The API's page was wrong about one event.** It says that `what` has one key, but `deleted` is a bare string, which crashed our recorder.

**Our false alarms.**

- Check 48 said five times, once in a trial, that a removed member had read a restored node's message. The witness's events show each time that it never had the removal.
  The scene was set by comparing two nodes' epochs and then reading only the first one's roster, which had moved on in between. Every roster is now read, in all asides.
- Check 54 first wanted a blocked inviter to see its guest leave. The documents say *declined unseen*, so the inviter goes on listing someone who never answers.
  It now asks only that the guest does not get the group.

### Real cuts

[real-cuts.toml](../outside/real-cuts.toml) is 400 processes in 100 groups, the largest of 200, on five machines of 8 cores, for 170 s. It has two storms of updates, two bursts of messages,
three restores and three wipes. To that the machines' own network added 20 ms and 5% loss each way, and a partition of two machines from three for 27 s. Then one machine lost its power
and its unsynced writes for 16 s, and later two at once.

The verdict knows nothing of a real partition, so it takes one for calm, and reports the two sides as a failure to converge. We therefore judged each history twice: as it was,
and with a `partition` and a `heal` written in at the times of the real ones. The figures are of the second.

| commit | messages | updates, all applied | `shown_ms` p50 | p99 | max | `never_shown` | the heal settled in | `rejoin_ms` max | the five promises |
|---|---|---|---|---|---|---|---|---|---|
| 6f7d170 | 7,638 | 727 | 95 | 1,116 | 8,177 | 0 | 2.4 s | 6,400 | held |
| a2f6256 | 7,589 | 724 | 89 | 776 | 7,359 | 0 | 2.4 s | 7,071 | held |

Judged as they were, the two histories break convergence 396 and 399 times, and nothing else. All of that goes once the partition is written in. For a2f6256 its times
are worked out from the power cut that followed. A first guess, 1.7 s earlier, gave the same verdict and a heal of 4.1 s.

One figure is unexplained. `update_ms` has a maximum of 166 s in both runs, and a p99 of 28 s in the second. In the first, all who never listed the slowest update's joiner were removed
before it or in the same instant, so the figure may wait for people who are out. Late in the partition, each side of every group was in one epoch, but for one update that was 0.1 s old.

### Repeated after the last fixes

750b965 keeps only the last commit for a silent peer, which is meant to cure the replay. The API's page now has `deleted` right. Seeds 1102 and 1012 had failed before, and the others are new.

| commit | seeds | nodes | converged within | with one link | 400 epochs caught up in | failed, of 54 checks |
|---|---|---|---|---|---|---|
| a2f6256 | 1102, 1301 to 1309 | 14 | 1.1 s | 0.5 to 2.0 s | 0.3 s | none |
| a2f6256 | 1012, 1311, 1312 | 80 | 1.6 s | 8.3, 7.3 and 5.7 s | 0.4 s | 16 in 1311, falsely |
| 694a60a | 1401 to 1405 | 14 | 0.8 s | 0.2 to 1.3 s | 0.2 s | none |
| 694a60a | 1411 to 1414 | 80 | 2.2 s | 4.2, 2.2, 3.8 and 3.2 s | 0.3 s | none |

Checks 16, 30 and 52 had no case in some runs. The real cuts were not repeated on 694a60a, and no run covers a later commit.

**Check 16 was wrong about seed 1311,** and has since been replaced. It said that a wiped node wrote to node 66 although node 0, in its reach, knew of 66's removal. Node 0 had
asked for that removal at 59.1 s, dropped it at 59.5 s, and withdrawn it; nobody else ever held it. What ended the seat was 66's own leaving, at 73.2 s, beyond a partition that lasted until 76.0 s.
Nobody on the sender's side knew of that, and the two messages were sealed at 73.3 and 75.0 s. The check counted whoever once reported a removal as knowing of it for good, where
[the verdict](../crates/tidewater-verdict/README.md#readings) does not. Now a witness counts if it held, when the wait began, a removal by an author whose removal some member still holds at the end.

**Check 32 came close to its limit in large groups** on a2f6256. The four runs on 694a60a were quicker, but nothing shows that its cause is gone.

## An organisation, and 500 members on real machines

Checks 55 to 62 are for what is newly promised: an organisation, lost devices, replacements, admins and expiry. The rows that are not checked are now 63 to 73.
They were written from the documents. The code was read only afterwards, to find the causes of the two failures below.

**The problem with the earlier real cuts** was that the drill recorded them and its own verdict judged them, and that its first machine can't lose its power.
So `on_machines.py` has no coordinator: the machines share a kit and a clock, and each writes down a request before it makes it.
Every run has 520 nodes on five machines of 8 cores, with 20 to 30 ms of delay between machines. It has two partitions of about 20 s, a disk that is full to the last block for 14 s under
104 nodes, a power cut of one machine, and **a blackout of all five**. That makes 624 power losses of a node, beside 33 kills, 30 pauses, a restore, a wipe, a revocation and a replacement.
A run ends either with the heal of a three-way split or with the blackout, each in a storm of 130 updates. Where it ends with the heal, the blackout is in the storm before.

### The first pass

On real machines:

| commit | seed | loss | ends with | messages | showings | epochs | converged within | checks |
|---|---|---|---|---|---|---|---|---|
| 56a638e | 1 | 5% | the heal | 1,798 | 486,756 | 676 | 7.2 s | 41 held; 22 and 61 failed by our own fault |
| 56a638e | 2 | 5% | the blackout | 2,087 | 557,155 | 741 | 1.6 s | 43 held |
| 83a58eb and the first fix | 3 | 5% | the heal | 1,831 | 529,233 | 644 | 8.2 s | 42 held |
| e0e3ef6 | 4 | 10% | the blackout | 2,086 | 520,710 | 720 | 2.2 s | 43 held |

The other checks have no case there. The times are to the end of the first survey in which all agreed, and a survey of 520 nodes takes 2 to 4 s. After a blackout they count from the last
node's start, and the recorder took up to 19 s to start them all, so most nodes had longer. In seed 1 the faults came 10 s later than meant, so its blackout missed the storm. Seed 4 also froze one whole machine for 12 s.

On one machine, behind the relay:

| commit | seeds | nodes | converged within | with one link | failed, of 62 checks |
|---|---|---|---|---|---|
| 56a638e | 2018 to 2022 | 80 | 6.0 s | 0.3 to 7.0 s | **60** in all five |
| 83a58eb and the first fix | 2101, 2102, 2218 to 2222 | 14 | 2.2 s | 0.2 to 3.6 s | **11** in 2220 |
| 83a58eb and the first fix | 2118 to 2122 | 80 | 2.5 s | 2.5 to 6.0 s | none |
| a745e98 | 2218 to 2222 again, 2418 to 2422 | 14 | 1.3 s | 0.3 to 3.4 s | none |
| a745e98 | 2318 to 2322 | 80 | 1.9 s | 4.5 to 9.3 s | none |

**Check 60: a kill made a message outlive its time.** A node writes down its running time at each look for what is due, but that write waited up to 3 s for a sync.
A kill in those seconds took back the whole wait between two looks, which is 7 s here and up to ten minutes for longer times. The message went after 135 s, and at the others after 126 s.
The look now asks for its sync (a01f321). The story's kill happens to fall 2 s after a look, and its allowance of 15 s is ours and not the documents'. OpenAPI also said that a message goes
"up to a quarter" of its time late, where the shortest times take a minute more. It now says so.

**Check 11: a replay again.** The group made its 400 epochs in 1.3 s. Only a peer who is known to be silent had its queued commits replaced, so all from the first tenth of a second stayed in the queue.
The node followed 16 of them, up to height 33, and then jumped to 401. Now at most eight heights wait for any peer (a745e98). The new test counted 25 commits without that.

**Our own faults.** No limit of the first 54 checks changed, but these readings were added for cases that could not arise before, and want a second reader.

- Seed 1 at first failed 2, 4, 5 and 35 for the revoked device alone, which still called itself a member. The documents owe it nothing, and it does learn that it is lost.
  Its own view of a group is now left out. A roster that lists it still fails.
- It failed 38 for 569 events, by at most 11 ms and always between two machines. Their clocks may now differ by 50 ms.
- Its replacement was never enrolled, because the machine was off at that moment. That is its failure of 22 and 61. Such a step is now made late.
- The recorder did not connect again when a full disk ended a stream, as the API says that it must. So in seeds 1 and 2 one machine's events were read only after the blackout.
- Checks 9 and 25 now accept `group_full` in a group that had 500 members, and 25 a 503 from a disk that was really full.

### The second pass, after the last fixes

The check was not changed for it, and each seed is new and ran once. The core had two more small commits while it ran, so it is spread over three. No run on real machines covers db09013.

| commit | seed | loss | ends with | messages | showings | epochs | converged within | checks |
|---|---|---|---|---|---|---|---|---|
| 01833b5 | 11 | 5% | the heal | 1,851 | 500,277 | 681 | 5.5 s | 41 held; **22** and **38** failed |
| 969b933 | 12 | 10% | the blackout | 2,088 | 616,998 | 717 | 2.5 s | 42 held; **38** failed |

| commit | seeds | nodes | converged within | with one link | failed, of 62 checks |
|---|---|---|---|---|---|
| 01833b5 | 2511 to 2516 | 14 | 0.8 s | 0.4 to 2.5 s | none |
| 01833b5 | 2501, 2502 | 80 | 1.2 s | 6.3 and **23.6 s** | **32** in 2502 |
| 969b933 | 2521, 2522 | 14 | 1.4 s | 1.6 and 2.8 s | none |
| 969b933 | 2523 | 80 | 0.9 s | 2.4 s | none |
| db09013 | 2531 to 2533 | 14 | 1.5 s | 0.2 to 0.8 s | none |

| promise | checks | in the second pass |
|---|---|---|
| Saved | 1, 2, 8, 18, 21, 29, 41 | Held. On real machines that is 3,937 saved messages and 1,114,381 owed showings |
| Agreement | 3, 10 | Held, in 229,484 reports of an epoch on real machines |
| Convergence | 4, 5, 28, 31, 32 | Held after every last heal and blackout. **Broken once** for a member with one link |
| Removal | 6, 13 to 17, 42 | Held |
| Order, and nothing dropped | 7, 9, 19, 49 to 52 | Held |
| Catch-up, and old keys | 11, 12 | Held. 400 epochs took at most 0.2 s |
| An organisation, lost devices and replacements | 55 to 58, 61 | Held |
| Admins; expiry; 500 members | 59; 60; 62 | Held |
| The API's other promises | the rest | Held, but for 22 and 38 as below |

**Check 32 is a real failure, and is open.** In a group of 72 at 10% loss, a member lost all links but one, and it and another refreshed at once. Its commit was the higher, and the first other member that we saw
enter it did so after 15.7 s. Both sides then committed again, and its commit won again. All agreed after 23.6 s, and nothing was lost. It seems that the member took that long to find its one neighbour among 71,
as in seed 1012, but we did not trace that. The other seventeen large runs of both passes took up to 9.3 s.

**Check 22 raised a false alarm.** Node 46 was never in a group, since its one invitation was answered with `group_full`. Its stream and its log were both empty, and the check demands at least one event.

**Check 38 most likely measured the machines' clocks.** It failed for 18,804 and 28,599 events, by up to 101 ms where 50 are allowed. All were between two machines, and between each pair in one direction only,
with nearly the same offsets in both runs. We did not measure the clocks apart from that. Both have [since been replaced](changed-tests.md#the-outside-checks), with check 15.

## With a wait after a lost disk

On 2b7566e, `--ci` failed check 51: its restored sender now waits for the member who is cut off. With [the user's step](changed-tests.md#the-outside-checks) added,
sixteen runs of sixteen passed. Thirteen were of seed 1, which is the one in the tests, and fourteen used a debug build, with up to two runs to a core.

## Briefs, handovers, the map and mail

The passes in between are in [the checks of the promises](promise-checks.md). The list has grown from 82 promises to 100, with 17 clauses and 7 stories, written from the documents and the OpenAPI document.

**The choice.** A pin, a marker, a correction, a forward and a handover are recorded as sends, so every older clause binds them with no new code. The two that have no text of their own are named by what a reader sees of them.
Nobody calls for a node's silent messages, so those are a kind of their own, and are not held to order or to being saved. The load is in two new profiles, `shift` and `mail`, so that the older ones stay comparable.

**What using them by hand found,** on real nodes, by the command line, the API and the app. The feed for ATAK was not tried.

| finding | since |
|---|---|
| A brief that had been taken down was handed over as the brief, and could be forwarded | fixed |
| With expiry, a wiped member got back a replaced brief and a marker that had been taken off, and a location outlasted the time to keep | fixed |
| A leaver's position came back with their next seat. One who hid and was killed at once stayed on the map | fixed, and not tried again |
| `map here` ended at one bad byte, and passed over a line with a BOM. The app showed no marker of those either side of 180° | likewise |
| A stick lost all that followed one bad length, or a second file joined to it. An exchange just after a cut left nothing in the box | likewise |
| Correcting a caption leaves the file out of a handover. Sticks do not shrink while some members never write. A stick may lack a neighbour's fresh acknowledgement. Only the roll call shows whom mail has reached | they stay |

**Trials,** untimed, on two cores of an overloaded machine: 26 runs on seeds 6101 to 6105, over a changing program. Twenty held as first judged.

| run | what broke | whose fault |
|---|---|---|
| `mail` 6104 | **A withdrawn quote stayed unmarked for good** at a guest who had waited to be let in. Four nodes repeat it | wrong, and fixed |
| | A quoted brief that had been replaced was rightly marked | the check's |
| `shift` 6104 | A handover was never saved. Its sender and two of its three readers were removed 30 s later | [The check's](changed-tests.md#the-outside-check-a-doubted-sender-and-two-false-alarms), at the end. **But it was late:** texts were saved meanwhile, and its small file took over a minute. That was not traced |
| `schism` 6104 | `untrue_word` of a tap. The run is also unusable, and set aside a node with 28 messages to go | the check's, likewise |
| `shift` and `mail` 6101 | `nothing_to_share` counted as turning a member away | the check's |
| `mail` 6103 | `by_box` left the box at once, and nothing was in it. It now stays the minute that the guide asks | the exchange above |

Two stories were wrong at first. One guessed at an error's name. In `dated_loss` the witnesses were restarted, and so were asked about the guest, as the guide allows. They are now cut off.

### The pass on 0a866d3e

Each of the 29 profiles ran once, on seed 6201, with time judged. That took 11 minutes, with up to 16 runs at once on 17 cores and then on 13, beside other work.
They had 25,357 messages, 824,301 owed readings, 12,163 updates, 851 kills, 314 pauses, 181 restores and 174 wipes. They read 29,792 quotes and 4,557 locations, tried 893 times to open another's handover, and had 4,719 readings by mail and 86 sticks.
No later commit is covered. **23 held, 5 broke, and 1 was unusable.** No clause on secrecy broke, and none of the new ones.

| profile | what broke | it is |
|---|---|---|
| `order` | Promise 2, `only_ahead`, once. A wiped sender repeated the retry key of a saved message, which then seems to have been sealed again. A reader who was wiped later got it ahead of a long backlog, and **never in turn,** in three lives running. Five smaller trials did not repeat it | **wrong** |
| `storm` | Promise 14, `untrue_word`, 12 times. In a split, 13 members let in one waiting guest, and one of them was removed meanwhile. **The guest ended on the waiting list again, and the other twelve taps are called applied** | **wrong** |
| | The run is also unusable for time: a heal took 19.9 s, in which nodes waited 14.9 s for cores | not judged |
| `schism` | Promise 53, `removed_and_back`, twice. Two removals fell when the other side put their starter out for cause, and all 40 nodes were told, as documented. **Their starter still calls them applied and settled** | **a wrong word,** seen before |
| `dense` | Promise 7, twice in one group. Two members had removed each other for cause, and sides of two and five stayed apart through 24 s of calm. The judge excuses such a schism only if it lasts to the end | a known issue |
| `harsh` | Promise 7, at 25% loss: 10.1, 14.0, 14.0 and 18.5 s | late, and known |
| `split` | Unusable: a heal took 13.8 s, in which nodes waited 9.7 s for cores. Nothing else broke | not judged |
| the other 23 | Nothing. `large` agreed in 4.8 s, and the slowest catch-up took 2.5 s. `thin` drew 1,000 kbit/s, its widest | |

| excused | times |
|---|---|
| offered ahead, and then shown in turn | 23,186 |
| the reader's key was revoked | 596 |
| someone who had been out doubted a member; a joiner with an earlier seat was in doubt | 35; 1 |
| a join was outweighed by a removal that it had not seen | 33 |
| sealed for someone whose removal no disk held | 9 |
| sealed for someone removed; out of order: after the user had passed over all who knew | 5; 9 |
| everyone in the group was out | 1 |
| a mark on a sender in question, which is allowed | 2,127 |

**The wrong word in `schism`.** Six simulated nodes showed the same word (`out::a_fallen_removal_is_not_called_applied_by_a_starter_who_came_back_at_a_summary`).
A node that starts over at a summary notes all its own updates as having counted (`Book::outlast`), and `fate` then calls a removal applied if that seat has ended, whoever ended it.
That fits the record, though the run was not traced: both removals were of first seats, which the other side had ended too. In 74 variants where the starter met a member with the past, it said refused.
In the small story the starter is asked about that person, but the one other member that was looked at had no `removal_fell`. That was not traced.
No small mend is plainly safe: a summary does not say whose removal ended a seat, so calling these refused would be wrong for removals that the group did take.
But the past does say so, and the node fetches that anyway. It now strikes out each update of its own that is as deep as the past which it has, and is not in it (`Book::check_own`). The word then turns to refused, and the group is told of the fall.
Until that stretch has come, the old word stands.

## Files as promises, and load on 0.4.0

The unchanged program of about 96edc5c1 ran as separate processes on loopback, on six cores of a busy machine. No later commit is covered. The checker wrote none of the code, but read that of files to choose its stories.
**It found one new bug: [the 65th handover of a file is never saved](bugs/bug-the-65th-handover-of-a-file-is-never-saved.md).** No saved message or file was shown to be lost. Five fetches are unexplained.

### Under load

A recorder that is not in this repository logged every request, answer and event of 10 to 12 nodes with uneven traffic, for at least 150 s of faults each. There were 11 runs, on seeds 9101 to 9110 (9106 twice), and three were upgraded from 0.3.0 midway.
They had 292 stops and kills, 106 pauses, 40 lost and 15 old disks, 57 splits, 26 sticks, a box, 2 lost devices and 5,565 requests with `first_try`. The judge caught 11 of 11 forgeries. Of 2,558,575 checks, 71 failed. Those that the table leaves out are on content, views, the log and the like.

| promise | checks | failed |
|---|--:|--:|
| Saved is true, a 200 is kept, and it is read | 174,330 | 0 |
| Removal, and only the roster reads | 121,929 | 0 |
| One key and roster, ten seconds, updates end | 23,311 | 0 |
| Once, in order, and nothing dropped | 487,079 | 34 |
| Retries, 72 of them after a lost disk | 20,646 | 2 |
| Files come, and all ends saved | 27,612 | 5 |
| Roll calls and answers | 33,994 | 8 |
| Mail | 3,094 | 0 |
| Revocation and replacement | 1,018 | 0 |
| Nothing expires early | 972 | 16 |
| Sealed for all seats | 18,475 | 1 |
| The app's view | 267,586 | 5 |

| what failed | times | it is |
|---|--:|---|
| A restored sender had lost one message with its disk, and its later ones stayed *ahead* at one reader. The app's order differed at one of those | 34; 1 | K58. The run ended before its ten minutes |
| An "unable" did not count at the order's sender | 12 | The check's. All four were `unsent`, and said so: their writers had been put out |
| Messages expired that were accepted with no time to keep | 16 | The check's. A restored sender heard of the 60 s before it sealed them, and they lasted over 120 s |
| A retry got `unknown_group` | 2 | The check's, it seems: each user had just deleted a group |
| A message was not sealed for a seat that fell 0.2 s later | 1 | Old: that node still ran 0.3.0 |
| **Saved files had not come 15 to 20 s after a tap,** at three nodes that had lost their disks, one of them out. Others had each whole | 5 | **Not explained.** The record ends there. Two more runs of that kind, one on that seed, waited a minute longer and had none. Nor had one of 0.3.0, or four small trials |

In two of the upgrades 648,194 values were compared before and after. No event, text or file's bytes changed. Times, reach, waits, and the holders and roll calls of a few messages did, which was not traced.
Two members stopped showing an unconfirmed brief, which someone had pinned after being removed. The other three had never shown it, and the new rule takes only a leaver's.

### Trying to lose a file

44 random walks had up to 13 nodes each, and 15 began on 0.3.0 and were upgraded. They sent 317 files and 354 handovers under four times to keep, of which 180 expired. They had 343 draws of a leave or removal, mostly with the group's deletion, 43 lost disks, 71 kills and 145 leaps of 700 s.
A draw of a leave among three or fewer added people instead. At the end **all 2,207 owed files and handovers came,** the files with the right bytes. Of 221 that had to be saved, one was not: its sharer had lost its disk, after which [it stays `sent` until a retry](../docs/api.md).
Why that one had not been saved in the 8 s before, just after a leap of the clocks, was not traced. It was slow in 2 of the 8 whole runs of that seed, and in none of 20 that stopped there.

| story | result |
|---|---|
| Eleven handovers of three files, 300 s apart. The originals expire, and the relief loses its disk | all came |
| Two whole shifts leave and delete the group, and the last relief loses its disk. Also from folders of 0.3.0 | all came |
| The originals expire, and five disks are lost in turn, 13 s apart and with a leap of 70 s each. Also from folders of 0.3.0 | all came |
| The same without expiry, with the files' only other reader off | All came in 9 of 11 runs, one from folders of 0.3.0. In the other two a file was still sought after 100 s. In the one whose folders were kept, the reader who was off had it. **On 0.3.0 none came, in 6 of 6** |
| 150 photos in one handover, with that reader off | Saved after 84 to 100 s, in four runs. 0.3.0 took about 50 s twice, and over 100 s once |

A member who is off keeps its place among a file's three keepers for an hour, as the protocol says. So in that story a file can have only two copies in reach.

**Not tried:** full disks and eviction, power cuts, thin links, phones, the desk, and folders from before 0.3.0. No run drew the refusal `superseded`. Two ran from a kit, but no check is about admins. The walks had no splits.
