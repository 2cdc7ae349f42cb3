# Summaries and admins: a group without a last day

## The problem

A ledger was kept whole, loaded whole and fetched whole. [On real nodes](growth.md#history) each update added 1 KB of memory and 20 µs to a start, and after
some 30,000, which is 47 days at the stated rate, a group took no more joins. But who has a seat follows from the whole past of each update, no epoch is ever final,
and a removal that was made in a split may turn up at any time. So there is no point that all members know to be settled.

## What a summary is worth

The options were weighed on paper, and only the last was built.

| a summary is | what follows |
|---|---|
| agreed by most members | That is a quorum, which the design rules out, and a small side could never make one. |
| believed on a member's word | One stolen device undoes every removal, its own included. |
| believed once it is old | A removal from a longer split is lost, and no clock can be trusted. |
| **a hash of its own past, which counts only if it is true** | Chosen. It changes nothing, so it needs nobody's agreement. |

A node then *folds* its ledger: it keeps in memory only what follows a summary that nothing was made beside, and the rest on its disk. When an update comes that was made beside it after all,
the node reads the older part back and the usual rules decide. So folding is a cache, and there is no second set of rules to get wrong. The model check holds it to that: wherever
two histories can be linked, hearing a peer must come to just what it does for whole ledgers.

## The price

A joiner can't both fetch little and check everything. It believes the summary that it is first given, and has nothing from before it. Two things follow.

- Whoever reaches a node with no ledger first can put it in a false group. That harms no member, since a node with a seat takes nothing that it can't check.
- For the same reason, a member who comes back needs someone in reach who has what it missed. Those who have left will do, one after another. If they are all gone, the two ledgers are *apart*:
  its removals are signed anew to follow the other ledger, and it has to be invited again. One tap to go by the other ledger was considered. It would let any stranger with the group's ID
  put a button on every member's screen that moves them to a group of its making, so it was not built.

The 50 bytes for each person who ever left are what keeps an old join from being replayed: an ID and two generations, which are 40 bytes in memory.

## Admins

An update counts only if its author had the right to it in its own past. An author chooses that past, so the rule for [someone who is removed](vouching.md) is used again: a member's own word does not count
for what it has no right to now. Another member's does, or an update that was rightly made in a split would be refused for good. So the choice binds each member, but not two who work together.

| when the admins are gone | what follows |
|---|---|
| start a new group | Everyone has to be found and invited again, in the middle of the work. |
| the members vote | That is a quorum again. |
| the group opens by itself after a silence | Every long split opens it, and nobody has asked for that. |
| **a member claims it, and any admin's node answers by itself** | Chosen. It takes an hour of silence and a person's tap, and everyone is shown. |

Two who work together are not that way out, but the price of splits. To refuse at least their removal of an admin was weighed. A senior thief, removed by one side of a split, could then make itself
the admin on the other and stay. So what they do counts, and is shown as done without an admin.

## Saying why

A guest whose join was refused, and a member whose ledger is apart, both called themselves members and heard nothing. Each now has a standing of its own, `refused` or `stranded`, as a schism has.
Both are words to the user, and change nothing in the ledger: a guest that dropped its join could not take it back if another member turned out to have it, and an apart ledger can be made up by anyone.
Each is said only after nine seconds, since both are often true for a moment on the way back in.

## Figures

`cargo test --release -p tidewater-drill --test lasting -- --ignored --nocapture` gives these. The group has a hundred members, of whom three are running. Bytes of heap are the core's alone.

| a group of a hundred | a joiner receives | heap, running | heap, after a start | allocated by a start |
|---|--:|--:|--:|--:|
| new | 26,201 | 583,126 | 316,490 | 564,822 |
| 100,000 updates among the same 98 guests | 40,277 | 833,652 | 526,616 | 1,075,718 |
| 100,000 updates and 50,000 who left, at first | **4,957,449** | 3,548,045 | 2,816,008 | **12,256,477** |
| 30,000 and 15,000, after the two changes below | 651,108 | 1,849,190 | 1,213,898 | 1,688,041 |
| 100,000 and 50,000, after those | 2,098,176 | 3,576,196 | 2,836,679 | **3,677,793** |
| the same, with half as many updates in memory for those who left | 2,093,267 | 3,469,955 | 2,717,714 | 3,332,446 |
| allowed in that run | 2,543,700 | 3,710,134 | 3,162,852 | 3,629,188 |

With 50,000 who left, 2.5 MB more than twice a new group's is allowed. The short test of 2,000 updates had passed, and hidden two faults:

- The asker lets another peer have a turn after eight pages, and each peer began the summary again. So a joiner fetched it from all three members, and would have from more.
  A node with no seat now gives such a peer 64 pages. The first rule had no bound, and [a liar could use that](changed-tests.md#a-second-reading-long-summaries-and-the-pace-of-ageing).
- A start copied the list of those who left several times in decoding it. They are now records of one size, which are searched as they lie.

After that a start still allocated 51 KB too much. Summaries were one update further apart for every 512 who had left, and a start reads up to two such stretches. With 768 it passed by 58 KB, and with 1,024,
which was chosen, by 297 KB. The price is that such a group makes its summary nearly twice as often. Each of these is one run.

A start's time is not asserted. To open a real store and a node took at best 3.0 ms for a new group and 10.9 ms with 15,000 who left (2.5 and 17.5 ms with 50,000), on a busy machine. That is more than twice, though
[a whole start](growth.md#history) takes over 20 ms.

Two faults were planted to see the model check fail. With a member that may go by a ledger that is apart, it found a removal undone in 12 steps. With no removals repeated, it found one lost in 6.
Of 1,200 new small seeds, 44 failed with a summary after every two updates, and 35 without. Of those, 13 and 11 were wrong or stuck, nine of them the same seeds, and all on links with heavy loss.

## The fortnight

**It has not been run to its end at full length.** [Its scenario](../scenarios/fortnight.toml) has the stated rate of updates, and far less talk than is stated. Two shorter runs have ended, and in each
all five promises held. Both were made before the last tuning of the overlay.

| | days | updates | time to run | heap of a node, second and last evening | bytes a second on the air, second and last day |
|---|--:|--:|--:|--:|--:|
| its first days | 3 | 2,818 | 42 minutes | 888,060 and 894,180 | 7,403 and 7,664 |
| days a twentieth as long, with as many updates in each | 14 | 13,214 | 58 minutes | 1,338,829 and 1,213,495 | 38,383 and 39,138 |

In the second, the tenth and twelfth days took 12 and 14% more air than the second, so it could have missed had it ended on another day. One update there took 2,492 s to reach everyone, where 99 in 100 took
under 541 ms, and the verdict waived 81 pairs of members. Neither was traced. Another run at full length was stopped after its fourth evening, when a node had 897,302 bytes of heap, against 876,623 on the second.

The first run of three days broke convergence after 12.8 hours. That was [the verdict's fault](verdict.md): it did not count a node's daily refresh as an update.

**Why it is slow.** A day takes about a quarter of an hour on a busy machine, and the aim was 25 minutes for all of them. The guesses were idle ticks, the size of the history, and one thread. A profile of
the first hours is flat, and the drill's own code is a few hundredths of it:

| | of the time |
|---|--:|
| arithmetic on the curve, half of it for handshakes | about 40% |
| adding up the open shelves for a peer's tally | 20% |
| choosing a former member to knock at | 11% |

So the cryptography alone would take over an hour. Threads do not help, since hosts can run side by side only within the least delay of a link, and 20 ms hold about two datagrams. The first 3,000 s took 17.1 s on one
thread, 17.2 on four that shared any window of eight hosts, and 19.8 with any of three. The two other items would save under a third, and were left alone.
With days a twentieth as long and as many updates in each, the heap stayed between 1.30 and 1.36 MB from the second day to the twelfth. What a node sent by day was 1.18 MB on the second, and between 1.17 and 1.32 MB after, so on two days it was over a tenth more.

## Summaries in a long split

Summaries broke two things that long splits had kept. We saw the first when `long-split.toml` lost messages on two of three seeds, and the second in a regression file that failed on a tenth of its seeds.

- **Someone who was out never fetched messages from the other side.** Both sides had folded away what they shared, so it could not learn that the holder was ever a member, and it fetches from nobody else.
  A split with 80 updates on each side lost messages so on 5 of 46 seeds, and on none of 14 without summaries. A node that has lately seen a quarter of the group missing now summarises only every 200 updates, which gave 1 of 48, and 2 of 42 a few commits later. One more ended with a wrong roster both times.
  **That only puts it off.** A split of more than about ten busy hours still has the fault, and the two then greet each other for good. We did not let a node fetch from someone unknown, since a stranger could then write in the group.
- **The word on an update stayed "refused" after the update had come back.** Its row left memory at a fold while it still waited for a witness. It now stays, and 8 of 80 seeds became 1. That one is not traced.

## A claim that nobody saw

The client was told of the admins by comparing them before and after each change. With two admins, one could answer a claim before the other had it. The other then took both at once, saw no difference, and showed nothing.
The browser's test of admins failed so in about half its runs. A claim is now told even if its answer came with it, and that test, unchanged, passed 9 runs of 9. Of several claims in one change only the last is told.
