# The checked record of 0.4.0

**The problem.** The record of real processes had to cover thin links, admins, wrong clocks, an organisation and mail. [The outside check](../outside/promises/README.md) had admins only in a story, no wrong clock, and never two of the five together.
Its list of promises also lacked what this release added: SOS, offices, the oversight of orders, the poster and the passing on of briefs.

The checker wrote none of the program, and read its code only to trace findings. All runs were of a debug build of "Prepare 0.4.0". **No later fix is covered.**

**In 58 runs of 27 profiles no saved message was lost. Nothing was sealed for someone removed, but by K29 or where no disk held the removal any more. Four wrong answers are new: I940 to I943.** Agreement is late on thin links.

## What was added

Promises 114 to 123, eleven clauses and two stories. The self-test catches 303 forgeries, and passes 62 controls. `quick` does and demands what it did.

| profile | thin link | admins | wrong clocks | organisation | mail |
|---|---|---|---|---|---|
| `command` | | yes | 4 of 20 | with a revocation and a replacement | |
| `command-thin` | 256 or 512 kbit/s between two camps | yes | 4 of 20 | yes | |
| `command-mail` | | one in each camp | 4 of 18 | yes | sticks and couriers |
| `expiry-clocks` | | | 4 of 10, with expiry | | |

The clocks are out by ten minutes to 19 years, and leap. The first three also have orders, call-offs, SOS, briefs and handovers.
The poster and a thief's brief are listed and not judged. No run had an unasked handover, so the stricter rule on those has met only forgeries.

## The runs

They had 40,757 messages, 8,873 updates, 1,309 kills, 351 pauses, 230 restores and 167 wipes. Judged were 566,877 owed readings, 84,855 sealings after a removal, 696 calm stretches, 12,806 roll calls and 34,196 listings of an SOS.

```sh
check="python3 outside/promises/check.py --binary target/debug/tidewater"
$check --seed 9401 --profile authority,thin,mail,shift,revocation,expiry,sleepers,small,order,deletions,command
$check --seed 9402 --profile command-mail,command-thin,authority,expiry-clocks
$check --seed 9403 --profile command,command-thin,expiry-clocks,shift,mail
$check --seed 9404 --profile command-mail,command,command-thin,crash,restore,reunion,late,dense
$check --seed 9405 --profile command,command-thin,command-mail
$check --seed 9406 --seeds 2 --profile command-mail,command,command-thin,expiry-clocks
$check --seed 9408 --profile leave,pass-over,stale,harsh,founder,authority,schism,split
$check --seed 1 --profile quick --untimed --expect-known
```

The tool was mended between seeds 9401 and 9405, as below. Not run: `storm`, `large`, `restore-large`, `catch-up`, `single`, `thread`, `absence`, `turnover` and `disk`.

**To repeat it** takes this, which was run on seed 9410 in 8 min 22 s, on about three cores. Lateness is reported, and left out of the exit status.

```sh
$check --seed 9420 --cores 5 --untimed --expect-known \
    --profile command-mail,command,command-thin,expiry-clocks,mail,shift,authority,thin,small,revocation
```

### The product's wrong answers

| what | seen in | it is |
|---|---|---|
| A right clock is called wrong | 5 runs with wrong clocks | I940, with a case |
| A node refuses its own draft for a called-off order | 6 runs | I941, with a case. Since fixed |
| A retry keeps its later place in its sender's app | `command-thin` 9405 | I942, with a case |
| A join is called applied, and its guest is out | `split` 9408, three times | [I943](#the-script-of-i943) |
| A guest who had just tapped ends as `refused` | `schism` 9408 | It fits I200 |
| A joiner is in doubt; a returner doubts members | `schism`, `split` | K77, a limit |
| A removed member reads on, and order is lost, once the user has passed over all who knew | `pass-over`, which is made for it | K29 and K56, limits |

**The specification lacks one thing that the program does.** When an order's sender comes back in a new seat, a node says its user's *unable* again, as a message with no text. That is in the conversation and the log. It is true, and deliberate.
But `docs/spec/messages.md` says that only an acknowledgement becomes a message, and not if the user has answered by one.

### Lateness

The machine had 32 cores. The wait is for a core, for each node, in the run's worst heal.

| run | link | slowest agreement, s | wait, s | load | it is |
|---|---|--:|--:|--:|---|
| `thin` 9401 | 256 kbit/s for all, 10% loss | 14.2 | 0.0 | 14 to 33 | K94, and not the machine |
| `thin` 9410 | 256 kbit/s for all | 12.1 or more | | 150 to 290 | K94 |
| `command-thin` 9402, 9404, 9405, 9406 | 256 kbit/s | 14.5, 11.8, 17.6, 15.8 | 1.7, 1.5, 1.5, 4.3 | 46 to 209 | K94 |
| `command-thin` 9410 | 256 kbit/s | over 11.2 | | 220 to 290 | K94 |
| `command-thin` 9403, 9407 | 512 kbit/s | 5.5, 4.9 | 1.5, 2.7 | 61 to 111 | in time |
| `harsh` 9408 | 25 or 35% loss | 18.0 | 2.6 | 95 to 118 | K95 |
| `split` 9408 | sound | 13.8 | 12.1 | 220 to 290 | K106 |

So every run at 256 kbit/s missed the ten seconds. That is a known issue, and no stated limit.

### The check's own faults

| what failed | why |
|---|---|
| `taken_off`, an `unsent` from a backup, a marked handover that is never saved, and a pin that the ledger had yet to name | The judge was [behind the documents](changed-tests.md#the-outside-judge-where-it-was-behind-the-documents) |
| A log lacked messages | Its period ends now, and they had arrived by a clock that was ahead. Such a node is now asked for a century |
| An admin's roll call lacked answers for 80 s, twice | The client asked about 21 orders every ten seconds, and a group asks 25 members for each request. With one request a second it has not come back, in 12 runs |
| An SOS was not in a group that its caller joined later | It had lapsed, and the caller's device rang, as the manual says |
| Quotes, logs and conversations had SOS messages; answers had `reply_to`; a forward began "[MAY NO LONGER HOLD]" | The new clients had not allowed for those |
| A call-off that a withdrawal names was quoted, and marked outdated | Either is now allowed. The documents say neither |
| A relief listed an order that had been called off (`command-mail` 9410) | **Not settled.** It could not read the call-off, and its quote was marked. The list may have called the order unconfirmed, which is right. The record lacked that field, and has it now |

## The script of I943

It showed the bug in 7 of 8 runs, so it is no case. In the other the join stayed refused. Put it in a folder of `outside/cases/tests`, and run it as a case.

```python
import time

from harness.air import Air
from harness.case import need, unless, verdict
from harness.node import Node

air = Air()
ben, di, ed, ana, cy, gus = (Node(name, air) for name in ("Ben", "Di", "Ed", "Ana", "Cy", "Gus"))
g = ben.found("River", di, ed, ana, cy, gus)
need(lambda: len({it.epoch(g) for it in (ben, ana, cy, gus)}) == 1)
air.split([ana, cy, gus])
for member in (gus, ana):  # Both sides remove both.
    cy.remove(g, member)
    need(lambda: member.standing(g) == "out")
    ben.remove(g, member)
cy.add(g, ana)
need(lambda: not ana.lists(g, gus))
ana.add(g, gus)
air.heal()
need(lambda: not cy.lists(g, gus) and not ana.lists(g, gus))
need(lambda: ana.standing(g) == "out" and ana.id in cy.view(g)["waiting_singly"])
cy.post(f"/v1/groups/{g}/waiting-list", {"people": [ana.id]})
need(lambda: ana.is_in(g) and ana.epoch(g) == ben.epoch(g))
time.sleep(10)
words = [it["state"] for it in ana.get(f"/v1/groups/{g}/updates")]
verdict(unless(ana.lists(g, gus) or words != ["applied"], "her join of Gus is applied, and he is out"))
```

If Ben's side does not remove Ana, her join is `pending` and she is asked about Gus, as the API says.

## The repeat

Another checker ran ten profiles on seed 9520 after the last fixes. The program also had [the mends of a heal](agreeing-after-a-heal.md), which were then not merged. Nothing was late: the slowest agreement took 9.4 s, in `command-thin`.
**Eight held, and two broke.** No saved message was lost.

| profile | breach | |
|---|---|---|
| `command` | 114: a plain member's removal of someone who is already out is answered 200, and ends `already_done` | The judge's error, since nobody is removed. It is not mended |
| `shift` | 93: a guest who is let in again keeps a marker that was taken off | [I874](bugs/bug-three-gaps-in-passing-on.md) |
| `shift` | 93: a member lacks two handed-over markers, whose author was removed for cause about a second later | I876, unsettled. `sources::has_fallen` is suspected, and nine scripts did not show it again |

By hand, a block outlasted a disk that was lost two seconds later (4 of 4). A search found the same after a restart, and nothing that was deleted or had expired (3 of 3, two of them in folders of 0.3.0).
