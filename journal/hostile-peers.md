# Testing with hostile peers

The drill's nodes are honest, so it says nothing about a peer that lies. [The threat model](../docs/threat-model.md) has
the claims; this is how they were tested and what broke.

## What plays the attacker

These were weighed, not measured.

- *A node with switches for misbehaving* would put fault injection in the shipped program, and could only tell the lies
  that its own structure allows.
- *Handing frames straight to a group* would skip the links, and with them queues, classes and timeouts. Three of the
  attacks below work only through those.
- *Chosen:* a separate crate on the core's public vocabulary. An `Intruder` has real links and a `Forger` has a stolen
  key and disk. The price is that it has to follow every change to `wire.rs`.

A leaked key is looked for in the raw bytes of every frame, so a new field can't hide one.

## What broke

The core was read line by line first, and each suspicion became a test before anything was fixed. Of the first 42
tests, ten failed; an eleventh attack came later. None of them got a read key.

| attack | before | fix |
|---|---|---|
| A stranger who knows the group's ID sends backlog under an epoch of its own | the message was shown | backlog only from people whom the ledger names |
| A member uses the last number, is removed, and fills in the lower ones | 500 of 500 shown within a second | a number that fills a gap is marked and slowed |
| A member claims a made-up winner that omits someone | messages were sealed without them, silently | the head is preferred to such a target |
| A group is led to the last height | no removal could be committed | a new root, which beats an absurd height |
| A removed member keeps sending a false key package for an absent member | the rekeying did not happen in 10 s | the commit is tried again at once |
| A removed member boasts and never finishes an answer | no repair in 10 s | members go first, and interrupt |
| A removed member asks for the ledger without end | no catching up in 10 s | heeded only with room to spare, and answered last |
| A removed member has junk passed to everyone | 47.5 MB sent for 7.7 MB | only small items, 50 a second |
| Large pushes for epochs that never come | heap grew 21 MB in 10 s | parking counts bytes |
| Rosters of made-up people | heap and disk grew 65 MB in 10 s | at most 1,000 unnamed readers |
| 2,500 forks of the ledger | a latecomer did not catch up in 10 s | a request names up to 32,000 heads |

Three bounds were added from reading alone: on a key package's size, on replies that wait for a stalled disk, and on
the list of leads, whose `==` could be stepped over.

With the first ten fixes 46 of 3,000 swarm seeds failed, and without them 44, on a core that was still being repaired.
One kind of failure appeared only with them, in one seed. It traced to a restored backup that seals a message again.

## Wrong guesses

- *Limiting what is queued for a removed member keeps a node free.* It did not: ledgers go in a class ahead of backlog,
  so even a short queue starved it. The answers had to go last as well.
- *The test of replayed rejoin requests worked.* With the serial check broken it still passed, since the newest request
  hid the old one. It now replays them one at a time. Nine other checks and bounds were broken on purpose, and the door
  too, and each time the test for it failed.
- *Requiring the sender of a message to be in the ledger* looked like the natural rule against strangers. But a side of
  a split whose joins are all refused can still have saved messages that are owed. So the rule is about who brings them.

## Fuzzing

libFuzzer on stable Rust, with overflow checks, and coverage counters only in our crates, `mls-rs` and `postcard`.

| target | inputs | a second on one busy core |
|---|---|---|
| `decoders`: frames, items, bodies, cards, IDs | 145,851,137 | 47,000 to 71,000 |
| `mls`: commits, Welcomes, key packages | 7,833,438 | about 25,000 |
| `links`: datagrams, and plaintext inside a session | 2,584,000 | about 1,800 |
| `member`: a whole node, up to 32 turns of signed nonsense | 313,467 | 26 to 95 |

That is 157 million, but the total flatters: 93% went to the cheapest target, and the one that matters most was still
finding new paths when it stopped. The core was changing meanwhile, so the runs are spread over four builds.

No input made the core panic. Two stopped a fuzzer, and both were faults of its own checks; they are in the corpus.

- A deadline may be due again straight after a poll, when one timer sets another. The check now allows eight polls.
- A key package with a wrong version in front of it is committed, though it is not "genuine". That version is not
  signed and is not in the commit. The check now verifies the package with the version put right.

A second reader went over both later, and tightened them: see [bounds](bounds.md#the-fuzzers-two-relaxed-checks).

So reading found eleven holes and fuzzing none. Most of the eleven need a lie to be kept up for seconds, or have no
symptom that the fuzzer looks for.

`fuzz/all 3` on all but 30 lines of 563cd7d ran 100.6 million more in 106 core-minutes and found nothing:
90 million for the decoders, 9 million for MLS, 1.5 million for the links and 100,000 for the whole node.
The same 100.6 million at ed39982, on wire version 4 and before there was a `crowd`, found nothing either.

## A second round: stalling

Each was a failing test first. [Twins](twins.md) have their own entry.

| attack | before | fix |
|---|---|---|
| A member says again and again that it is on its way to a head that does not exist | in a small group nobody ever committed: a third party's removal shut the gate for good | a member's word goes stale |
| It says that it is in that head | members committed in the end, and never followed each other, since the lie was the target | fresh word goes before stale |
| A member asks to rejoin without end | 117 commits in 10 s, all under honest names | a ration of new leaves, which names it |
| False pieces of a commit, without end | the victim waited for the push to pause, and never fetched | the wait has an end |
| Answers that nobody asked for | 256 pieces of junk made the victim send 45 KB | only what was asked for is passed on |

- *One clock for all word of better heads would do.* That let members commit, and showed the second row: a rejoin did not happen in
  30 s, because the member who had to enter the commit was given its steps fourteen times a second and looked only at the lie. So there is
  a clock for each member. It runs until this node gets as far as the first head that they named, so a liar gains nothing by changing
  its story. Dropping a stale member's word for a time was weighed, and would cut short an honest chase on a slow link.
- *It is enough to count the leaves that a node sees granted.* In a group of 32 the flood made rival commits, members skipped epochs,
  and there were 21 commits in the second ten seconds. Now a ticket that is taken counts too. Only a serial above all earlier ones counts,
  so nobody's ration can be spent with their old tickets.
- A share could name one key 500 times, and each was a decryption. Four are tried. This one was fixed from reading.

## A third round: what the fuzzer never reached

The nonsense had every kind of frame, and a test said so. But the fuzzed group had four members, so a call or a share was only ever turned
away. `crowd` plays the same nonsense in a group of 67, at about 8 inputs a second. Lines reached, after some minutes of each:

| | `member` | `crowd` |
|---|--:|--:|
| `repair/missing.rs`: calls | 34% | 92% |
| `repair/ties.rs` | 94% | 98% |
| `mls/shares.rs` | 50% | 100% |
| `rebase/proxy.rs` | 99% | 95% |
| `repair/prints.rs`: the search for twins | 66% | 32% |
| the core | 85% | 86%; together 89% |

Neither ever made the node search for twins, since no enemy listed a shelf that it had. Now one does, and `member` reaches 93% of that file.

`crowd` stopped three times in its first minute, with "the node never rests". The fault was the harness's. It woke the node at most every
5 ms, and a node that dials a crowd 0.16 ms apart was then overdue each time. It now wakes it on time, and the limit is the same. A fourth
input restarted the node every few turns, and the dialling of all its lives was counted as one spin. The count now begins again at a start.

## Tests for what is admitted

A dozen points of the threat model came from reading alone, and as many more named no test. Each has one now, and `scripts/check_docs.py`
fails on a point that names none. All were true. Writing them found one more weakness, which is admitted and not cured: a member can
have one reader pass over a message, by calling it a leftover. Showing it would break the promise of order for honest restored senders.

[Stopgaps](stopgaps.md) were attacked as well. Each of the conditions for sealing under one was switched off in turn, and each time a test
failed. A header with a Welcome and no commit passed for a stopgap and could be entered, so now it is none. And the verdict took a
stopgap's roster on trust, so that a sender who left a member out would have owed them nothing.
