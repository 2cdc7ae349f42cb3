# What did the second design measure?

These are the figures of release 0.1.0 and the commits before it, with the network layer that paced peers. [Today's](../docs/performance.md) are elsewhere.

## What the fixes cost

A fix was kept whatever it cost. [The journal](steady-chat.md) has what they cost in steady chat.

### Elsewhere

That scenario has no faults and no thin links, where most of the cost lies. These figures are from each bug's own file, and of the code as it was then.

| in | the cost |
|---|---|
| formats | The wire and the disk went from 6 to 8. Old and new nodes can't talk, and an old data folder [is refused](bugs/bug-upgrade-ended-the-event-log.md): there is no migration. [A certificate's way back](bugs/bug-a-wiped-officer-in-no-group-is-none.md#cost) took the wire to 9. |
| a side that falls | An update and a notice [for each person who is back by that](bugs/bug-a-settled-removal-fell-in-a-schism.md#cost). |
| waits after a lost disk | Messages wait [for every member's own answer](bugs/bug-lost-disk-sealed-for-the-removed.md), and for a tap if anyone is gone. So they do after a data folder is moved to another disk or owner, and on [coming back to a deleted group](bugs/bug-deleted-group-forgot-a-removal.md). |
| | An enrolled node also [waits for its contacts and the colleagues in all of its groups](bugs/bug-a-restored-node-forgot-a-revocation.md), so one who is away holds up every group until a tap. |
| | In the profile `catch-up` that is why the slowest return takes 4 to 7 s and not 1. In the run that was read, all five were in the group's epoch within 1.1 s, and the restored and the wiped member then listened until 4.0 and 3.2 s. |
| | A device that has once been restored or wiped [waits in that way](bugs/bug-lost-life-passed-for-a-newcomer.md) in each group that it joins from then on. |
| | The node first [gets its own messages back](bugs/bug-a-restored-sender-wrote-before-it-had-its-old-messages.md). Behind 12,000 messages on 2 Mbit/s it wrote after 3.6 s, where it had taken 0.7. |
| | It [also asks those who have left since it last wrote](bugs/bug-a-senders-only-holders-had-left.md). One who is gone costs up to 20 s, and two or more one tap. |
| | A restored or moved folder [has to pair its phones again](bugs/bug-a-backup-paired-a-stolen-phone-again.md), and gets a new token. In a small group a start waits 4 s in place of 2 for a member who is off, and 20 s in place of 4 [for one who is heard and then goes silent](bugs/bug-a-holder-who-was-heard-was-found-down.md). |
| a slow disk | A hello that others rely on, and a view with a new removal, [wait for a sync](bugs/bug-a-hello-spoke-of-what-was-not-synced.md#cost). While a disk hangs, so can that view. |
| the app | It [fetches all groups every four seconds](bugs/bug-the-app-kept-an-old-name.md), and a fourth tab [sees events up to half a second later](bugs/bug-six-tabs-held-up-the-page.md). Its index [is built again once](bugs/bug-a-replacement-counted-in-every-group.md#cost). |
| dropped updates | They [stay on the disk](bugs/bug-a-removal-was-applied-and-still-listed.md), as they would have if they had stood. A past that agreement waits for [no longer yields to keys](bugs/bug-the-past-waited-for-the-keys-that-waited-for-it.md). |
| a schism | A member whom both sides list [carries its removals over](bugs/bug-a-removal-held-only-on-one-side.md): an update and a commit there for each, 3 s after the sides meet. |
| other waits | [Keys go first](bugs/bug-keys-wait-in-a-full-channel.md) after a heal. On harsh, seed 94, that took the p99 from 4.3 s to 15.9, with 9% more air. |
| | **[The brake on jams](bugs/bug-a-thin-link-stayed-jammed.md) slows some networks that did not jam.** On harsh the p99 was 16 and 21 s, where it had been 4 to 16, and both runs missed the ten seconds. Since then it has been 11 to 17 s, and one run of four missed them, by 0.5 s. |
| | [A message that no bridge may read](bugs/bug-a-backlog-crosses-a-thin-pipe-many-times.md#cost) takes up to 20 s longer to reach a large place. Where air is short, a request that was dropped is repeated up to 1.5 s later. |
| | In a crowd, [a datagram that is lost between subnets](bugs/bug-a-deep-queue-stays-full.md#cost) is repeated up to 1.4 s later, and a hello up to 4 s. On sites the p99 was 3.7 s, and on camps 0.8, in one run each. |
| | For ten minutes [after a queue has stood on the way to another subnet](bugs/bug-thousands-jam-a-link-that-each-hardly-uses.md#cost), a message that was lost there can wait 22 s for its next try, and a backlog half a minute more. |
| | For ten minutes [after a jam in a crowd](bugs/bug-a-short-queue-passes-for-distance.md#cost) any lost datagram may wait that long, and a first message to a peer waits for a handshake. |
| | [The throttle](bugs/bug-small-groups-jam-on-short-queues.md) sometimes slows a very lossy link that is not full: such swarm seeds agreed after 1.1 s in the mean, in place of 0.9. |
| | Where messages expire, [a writer asks how old the epoch is](bugs/bug-an-old-commit-was-passed-on-as-new.md), with two new frames. That is a round trip for one message in a span at most. If the epoch's author does not answer, it is up to 3 s and a commit. |
| | A message that waited on the page while its node lost its store [goes out only once the group is accepted again](bugs/bug-what-waited-on-the-page-was-lost-with-the-store.md#cost). |
| | A router that stops speaking IPv4 [is heard by IPv6 some 18 s later](bugs/bug-a-card-forgot-the-router.md#cost), unless its card changes. |
| | Under congestion a heal, or a wiped member, [is found later](bugs/bug-probes-keep-a-deep-queue-full.md). |
| | A message that waited in a backup, and bears an earlier time than one from another disk, [is late and never called saved](bugs/bug-a-draft-from-a-backup-was-shown-last.md#cost). |
| | A removal that [missed a later seat](bugs/bug-a-removal-missed-a-later-seat.md) takes a tap, and messages wait for it. Groups that nobody has accepted [share one room](bugs/bug-strangers-groups-escape-their-bounds.md), and are served last. |
| | A revocation puts out a rightful guest, until a tap, in two more cases: [an officer's slow clock in a young group](bugs/bug-a-late-notice-left-a-puppet-in.md), and [a member who was cut off while all witnesses slept](bugs/bug-a-clock-that-was-set-left-a-puppet-in.md). |
| | So it does [if one member's clock is fast, or a split has healed since the loss](bugs/bug-a-slow-clock-and-a-late-notice-left-a-puppet-in.md#cost). If all witnesses have been off, a recent guest [takes a tap](bugs/bug-a-clock-that-was-set-left-a-puppet-in.md#cost), and messages wait for it. |
| | After a lost disk, every member [is asked about each fallen removal](bugs/bug-a-wipe-forgot-the-question-about-a-fallen-removal.md#cost) that nobody has repeated. |
| | A rightful guest [whom the record of a revocation overturns](bugs/bug-a-record-from-across-a-split-overturned-guests.md#cost) takes a tap. An officer [needs the ID](bugs/bug-lost-revoked-a-namesake.md#cost) to revoke someone who was never enrolled. |
| | A group's chores have [a ration of work of their own](bugs/bug-messages-cross-a-schism-late.md), so after a long split a node may spend another half second at once, and a twentieth of a core. |
| | While a contact is silent, an officer [goes round its whole kit](bugs/bug-a-revocation-stopped-at-silent-contacts.md) with its notices. `lost NAME` [takes two seconds](bugs/bug-an-officer-who-was-off-revoked-the-old-device.md). |
| | After a lost disk [a leave waits](bugs/bug-a-leave-from-a-backup-put-out-its-guests.md) for every member or a tap, or up to an hour if the group is declined or [was erased before anyone held its leave](bugs/bug-a-deleted-group-was-left-twice.md), and [a block has to be repeated](bugs/bug-a-lifted-block-left-a-group.md). |
| | After a lost disk [someone who was reported lost](bugs/bug-a-lost-device-stayed-in-groups-that-came-back.md#cost) takes a tap in each group that comes back. A deleted group [stays on the disk](bugs/bug-a-declined-group-took-a-settled-removal.md) until two members have its removals. |
| | Just after a start, [the word on a removal or an invitation](bugs/bug-a-stale-disk-called-an-update-already-done.md) that seems done already waits for the end of the listening. |
| | A ruling [needs each revocation that it upholds](bugs/bug-a-thief-dated-an-upheld-loss-earlier.md) carried to the key. A message that [only a revoked device holds](bugs/bug-a-revoked-device-handed-on-a-message-out-of-order.md) no longer comes by way of a member who is not enrolled. |
| | With no member in reach, a leaver's messages [come 5 to 10 s later](bugs/bug-a-leavers-messages-were-marked-by-chance.md). Those that are marked are fetched again, from up to 8 members in each run, until one clears them. |
| airtime | Each member spends 11 bytes a second [on each who is missing](bugs/bug-one-pair-takes-a-minute.md): 2.7 kB a second in an even split of 500. |
| | A member who [has lost nearly all links](bugs/bug-a-member-with-one-link-agrees-late.md) deals with up to four others. With three such in 72, there are a tenth more datagrams. |
| | A member of a small group [knocks at five others](bugs/bug-wiped-member-waits-for-a-knock.md#cost): 53 bytes a second in place of 32. On lossy links, a node that [looks for someone through others](bugs/bug-a-wiped-node-never-found-an-outpost.md#cost) spends up to 1,200 in place of 400. |
| | A joiner [receives the whole ledger](bugs/bug-the-ledgers-past-died-out.md): 0.5 to 1.0 MB after 2,000 updates in a group of 100, beside the 28 to 64 KB that it needs to agree. After 30,000 it is about 14 MB. |
| | A hello [bears a clock](bugs/bug-a-newcomer-wrote-above-all-history.md), in one to three bytes. |
| | A backlog [can cross a thin link more than once](bugs/bug-a-message-never-crossed-a-bridge.md). A hello has [one more byte](bugs/bug-image-was-not-found-out.md), and 17 to 120 more after a start, most often [about 55](bugs/bug-an-image-that-kept-losing-power-hid-itself.md). |
| | A message is two bytes longer, and 14 [with a retry key](bugs/bug-a-retry-key-was-forgotten.md). Whoever has been invited again [sends no briefs](bugs/bug-a-new-seat-hid-a-thiefs-mark.md). Those who owe an acknowledgement [look for a silent sender](bugs/bug-acknowledgements-did-not-cross-a-bridge.md). |
| disk | A sync [writes twice the bytes](bugs/bug-flipped-bit-dropped-a-confirmed-message.md) and takes about a seventh more of the processor. The app's index takes [about a third more disk](bugs/bug-stranger-stopped-the-app.md). Every member keeps every update. |
| | A deleted group [stays, hidden](bugs/bug-deleting-a-group-destroyed-saved-messages.md), while a reader may need it or [a sender lacks an acknowledgement](bugs/bug-an-acknowledgement-went-with-a-deleted-group.md), and [up to 1 MB of counts](bugs/bug-a-deleted-message-was-waited-for.md) stay for good. A device that is off [keeps expiring messages longer](bugs/bug-setting-the-clocks-erased-saved-messages.md). |

## All targets

Simulated, at `969b933`, before the fixes, on seeds from 91 up, which had never been run.
Figures are the least, the median and the worst of the runs. Times are in seconds unless marked, and a heal is the slowest of its run. Bold misses its target.
*Before* is `72bee33`, the second design without [its overlay](overlay.md), on other seeds. The first design is `94afb9c164105d06e6ac98d2e1b49223c61be033`. Its figures marked *r* are from real processes, which the simulator flatters.

| scenario (runs) | figure | target | `969b933` | before | first design | promises |
|---|---|---|---|---|---|---|
| main (3) | p99, ms | 180 | **194, 194, 194** | 194-204 | 228-271 *r* | held |
| | `saved_ms` p99 | 150 | 83, 87, 90 | 94-99 | 202-268 *r* | |
| | air × floor | 1.6 | **1.70, 1.71, 1.72** | 1.72-1.78 | 1.75 *r* | |
| main-failures (3) | p99, ms | 250 | 204, 205, 208 | 241-252 | 216 *r* | held |
| | `saved_ms` p99 | 400 | **578, 596, 605** | 622-1,201 | 1,368 *r* | |
| storm (5) | p99 | 0.4 | **0.77, 1.03, 1.72** | 0.72-1.60 | 0.34-0.36 | held |
| | heal | 2 | **2.4, 2.7, 3.2** | 2.1-2.8 | 2.8-4.7 | |
| | its commits | 5 | 3, 3, 4 | 1-3 | 1-5 | |
| late (5) | p99 | 0.5 | 0.25, 0.26, 0.27 | 0.43-0.70 | 0.21-0.22 | held |
| | heal | 4 | 1.7, 2.4, **5.9** | 3.1-23.7 | 4.7-5.5; 16-96 *r* when busy | |
| | backlog p99 | 5 | 4.7, 5.0, **5.1** | 4.6-35.2 | | |
| catch-up (3) | p99, ms | 300 | 260, 267, 274 | 263-276 | 233-241 | held |
| | rejoin p99 | 1.5 | **4.5, 5.5, 6.0** | 2.2-2.4 | 3.5-3.9 | |
| harsh (10) | p99 | 2.2 | **3.6, 4.8, 5.6** | 4.4-5.9 | 2.1-2.4 | **ten seconds missed on 94** |
| | heal | 7 | 7.0, **8.4, 10.5** | 4.7-13.7 | 12.0-16.8 | |
| sites (5) | p99 | 0.5 | 0.36, **0.67, 10.3** | 9.8-31.4 | 0.4-0.5 | held |
| | heal | 3 | 2.0, 2.1, **3.8** | 3.0-8.8 | 5.9-8.6 | |
| | air × floor | 2.5 | 1.83, 1.85, 2.10 | 2.4-3.0 | | |
| long-split (1; 1 at `01833b5`) | heal | 6 | 5.7; 5.8 | 3.6 | 5.3-9.0 | held; **ten seconds missed on 65** |
| channel (5) | p99 | 0.6 | 0.36, 0.52, **1.04** | 3.7-5.8 | jams | held |
| | heal | 3 | 2.0, 2.7, **3.1** | 5.0-7.3 | | |
| | backlog p99 | 5 | **6.9, 8.0, 9.4** | 14.6-20.1 | | |
| | air × floor | 2.5 | 2.24, **2.55, 2.67** | 3.2-3.5 | | |
| rush (5) | p99 | 16 | 13.2, 14.4, **16.5** | 14.4-18.8 | jams | held |
| | air afterwards × before | 1.5 | 0.85, 0.88, 1.06 | 0.87-1.23 | | |
| | air × floor | 2.3 | 1.77, 1.87, 1.93 | 1.9-2.1 | | |
| near-pipe (10) | p99 | 0.4 | 0.08, 0.39, **4.6** | 0.9-7.9 | jams | held |
| | heal | 4 | 3.6, **6.1, 9.6** | 10.05-13.5 | | |
| | backlog p99 | 5 | **10.5, 14.8, 26.5** | 20-24 | | |
| blackout (5) | p99 | 0.5 | 0.18, 0.22, 0.39 | 0.45-0.89 | | held |
| | recovery | 5 | 0.9, 1.2, 1.4 | 1.0-1.2 | 11 | |
| | air when jammed × calm | 1 | 0.84, 0.96, **1.09** | 0.69-0.82 | 2.7 | |
| slow (5) | p99 | 1.5 | 1.2, **1.8, 2.3** | 3.4-4.5 | | held |
| | heal | 6 | 3.0, 4.3, 5.4 | 5.3-5.6 | 10, or none | |
| bridged (5) | p99 | 0.5 | 0.09, 0.15, **0.76** | 11.9-12.8 | | held |
| | heal | 3 | 1.7, 2.4, 2.7 | 3.6-8.4 | | |
| camps (5) | p99 | 0.15 | **0.20, 0.55, 1.2** | 1.0-5.5 | jams | held |
| | heal | 2 | 1.9, **2.8, 3.9** | 4.4-6.2 | | |
| | backlog p99 | 3 | **4.8, 5.3, 8.7** | 6.7-11.5 | | |
| | a cell's air × floor | 4 | **5.4, 5.5, 5.6** | 6.2-8.2 | 6.5 | |
| | an uplink's × floor | 6 | **16, 17, 19** | 31-53 | 124 | |
| idle (3) | bytes a second | 100 | **211, 216, 232** | 134-138 | 510 *r* | held |
| | heal | 3 | 0.9, 1.1, 1.3 | 0.6 | 1.2 *r* | |
| city, full | | | not run | | | |

Four more runs of long-split had not finished after twenty minutes, and were stopped. Before summaries were made rare in a partition, it lost a message on two seeds of three.
On neighbouring networks (`--vary`, on an earlier commit of the overlay), **near-pipe broke a promise in 4 runs of 12**, and sites had a p99 of 2.9 s in the median run and 13.5 s in the worst. The others that were varied held. Storm and late were not.

## On real processes

One run each at `83a58eb`, before the fixes, on one machine of 32 cores that shares its host. Every promise held, and the relay kept up.

| scenario | p50, ms | p99 | max | `saved_ms` p99 | slowest heal, s | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 |
|---|---|---|---|---|---|---|---|---|
| main-failures | 124 | 1,917 | 13,095 | 4,651 | 0.05 | 1.92 | 26.8 | 12.5 |
| the same, disturbed by the host | 233 | 1,746 | 10,546 | 3,150 | 0 | 1.87 | 25.1 | 8.6 |
| storm | 101 | 2,503 | 5,943 | 2,871 | 5.7 | 2.95 | 27.2 | 11.0 |
| late | 107 | 1,927 | 9,038 | 1,650 | 7.8 | 3.02 | 27.2 | 10.4 |
| harsh | 485 | 6,165 | 20,436 | 9,561 | 7.0 | 4.17 | 23.5 | 6.9 |
| sites | 149 | 749 | 8,463 | 199 | 2.9 | 1.87 | 23.1 | 7.1 |
| channel | 83 | 871 | 7,653 | 1,444 | 3.0 | 2.59 | 21.7 | 4.5 |
| near-pipe | 11 | 149 | 2,352 | 51 | 5.5 | 2.51 | 22.0 | 4.2 |
| camps | 27 | 221 | 7,436 | 297 | 1.7 | 1.97 | 23.9 | 8.3 |

**main-failures is nine times slower than its simulation,** which gave 205 ms on the same seed, and than the first design. In the five seconds after the killed nodes start again, senders in the
group of 479 wait 3 to 7 s to seal. We have not found why. The first five seconds of load are slow too, with no fault at all.

`main.toml` is 1,000 processes. The two commits ran in this order, each with its own drill. Every promise held.

| seed | commit | p50, ms | p99 | max | `saved_ms` p99 | air × floor | `rss_mb` p99 | `cpu_ms_per_s` p50 | waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| 840101 | 94afb9c | 144 | 436 | 1,431 | 521 | 1.76 | 29.3 | 13.7 | 123 |
| | 163a849 | 287 | 832 | 1,830 | 928 | 1.77 | 27.0 | 15.9 | 542 |
| 840102 | 94afb9c | 104 | 304 | 1,028 | 272 | 1.77 | 26.7 | 8.5 | 110 |
| | 163a849 | 134 | 409 | 1,309 | 395 | 1.72 | 25.6 | 9.5 | 254 |
| 840103 | 94afb9c | 113 | 303 | 752 | 288 | 1.84 | 29.0 | 11.2 | 154 |
| | 163a849 | 138 | 403 | 2,025 | 391 | 1.79 | 27.2 | 12.5 | 172 |
| target | | | 180 | | 150 | 1.6 | 25 | 7 | |

**Steady chat is slower than in the first design.** No run had a quiet host, but in the fairest pair, the last, the p99 is a third up and the processor's time an eighth.
The project's `baseline`, `35454d65652e59daa1c2090ddc6c32ca7fc8f049`, had a p99 of 290 to 325 ms on the same kind of machine, and was not run again.

[The outside check](outside-check.md) has the runs of 520 nodes on five real machines, with partitions and power cuts. In its last pass **convergence broke once**, on one machine:
in a group of 72 at 10% loss, a member with one link took 23.6 s to agree. The other four promises held.
That was before the fixes. [The check of the promises](promise-checks.md) has later runs on real processes.

## What got worse

From `72bee33` to `969b933`, unless another commit is named.

- **idle** sends 60% more than before the overlay, and twice its target.
- **catch-up** rejoins in twice the time, and is now slower than the first design. That was not traced.
- **storm** heals about 0.4 s later than before the overlay. Without stopgaps, a message also [waits for the commit](flat-commits.md#what-got-worse).
- **harsh.** With flat commits on the first design's links its p99 was 2.1 to 2.9 s. Retries now wait for a budget, and heavy loss is still taken for congestion at times.
- **Backlog on a very thin link.** At `72bee33`, 400 messages at 32 kbit/s took about 280 s, where they had taken 75. That was neither traced nor measured again.
- **Long partitions** could lose messages, since [summaries](summaries.md#summaries-in-a-long-split). That has been [fixed](bugs/bug-the-ledgers-past-died-out.md).

## Where promises break

**The swarm** draws shared channels, pipes, short and long queues, and slow devices. *Late* means right within another minute, and *stuck* means not.

| new seeds | code | wrong | stuck | late | goal |
|---|---|---|---|---|---|
| 16,000 of up to 24 members | `969b933` | 2 | 58 | 278 | none wrong or stuck, and 1 in 10,000 late |
| 96 of 61 to 200 members | `969b933` | 0 | 9 | 3 | none stuck, and 1 in 200 late |
| 102,000 small ones | `9083825`, `b162a49` | 9 | 535 | 1,877 | |
| 5,000 small ones | `72bee33` | 0 | 31 | 112 | |

Most were shared channels that stayed full after the load, or heavy loss. [The journal](swarm-third.md) has the classes, and what was tried in vain.

**What is known and open** is in [the page of known issues](../docs/known-issues.md), each with a test that is expected to fail. [The journal](bugs/README.md) has the bugs that have been fixed since these swarms ran.
With many of those fixes, but before the brake, 8 of 800 small seeds [were late](bugs/bug-keys-wait-in-a-full-channel.md). The README's rates are newer.

The first swarm's 309 seeds are frozen, and pass. [The journal](changed-tests.md) has every test and check that changed, and who else has read the change.
The ledger's bounded turns, the readings that [the outside check](outside-check.md#the-first-pass) added, and those changes of which the journal says so, have had no second reader.

## The size of the core

| | `94afb9c` | `72bee33` | `cd740aa` | `bad60b5` |
|---|---|---|---|---|
| lines, with unit tests | 22,403 | 24,723 | 34,394 | 47,871 |
| tuning constants | 282 | 246 | 299 | 468 |

**It was meant to shrink, and has more than doubled.** The last step is the fixes and their tests. Of the 9,665 lines before it, little replaced anything:

| part | lines gained | what it replaced |
|---|---|---|
| `ledger` | 2,389 | nothing: summaries, admins and revocation are new |
| `overlay` | 1,600 | the places and surveys of `push`, and the partners of `sync`. Those two lost only 508 |
| `group` | 1,214 | partly the old search for silent members; the rest is new |
| `messages`, `organisation`, `addresses` | 872, 635, 632 | little or nothing |
| unit tests in files of their own | 1,121 | |
| the rest | 1,710 | |

The overlay has special cases where one mechanism should do:
some of its rules hold only up to 36 other members, and summaries are merely rarer in a partition.

## Where the design or a scenario is wrong

- **A later joiner's word, and long splits.** After hours of coming and going, every member of each side is a later joiner, and the other side looks exactly like a thief's branch. So such groups
  end in [a schism](../docs/promises.md#3-convergence), and a user then has to remove those of the other side whom this one still lists. An organisation's key could tell the two apart.
- **A node that has started alone** may seal nothing until it has heard a member. If the only member in its reach is one of whom neither disk knows, the format still wants its message sent. That is about one
  seed in 10,000, and we keep to the safe side. The verdict also judges such company at the end of the run, and not while it was in reach.
