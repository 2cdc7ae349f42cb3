# Handovers, thefts, expiry and lost disks in one run

## The problem

`present_swarm` passed while a checked record of real processes found eight wrong answers about handovers. Each of its runs drew only some faults: those with handovers had no theft or expiry, and none passed a handover on. Its judge also skipped handed markers, and never looked at a handed order.

## The choice

| option | why not, or why |
|---|---|
| Add the deeds to the runs that there are | Every seed would draw another story, and what they guard would be lost |
| Judge by a fresh node | It has another seat and other marks, and would make the same mistakes |
| **Runs of their own, judged by all that one member was ever given** | Chosen. That member is never removed and keeps its disk, and the record keeps what expires |

Each member must confirm nothing that has ended or is marked, offer none of that in its next handover, and show all that stands and was sent or handed to it. That holds for pins, markers, orders and calls alike.
Members erase a message some seconds apart, so a fault counts if it is there at two looks, 150 s apart.

## What it shows

Seeds 0 to 299 drew 1,915 handovers that may pass earlier ones on, 466 thefts, 510 choices of expiry, 505 restores and 478 wipes. **27 of them fail, or 9%.** Members agreed on every mark, and no call was wrong.

| [bug](bugs/bug-ends-and-quotes-are-judged-once.md) | seeds | which |
|---|--:|---|
| I1210 | 21 | 1, 7, 19, 27, 31, 41, 50, and 14 more with the same fault. Only the stories of 1, 27, 41, 207, 214 and 227 were read |
| I1216 | 4 | 27, 101, 217, 294 |
| I1211 | 3 | 41, 73, 214 |
| I876 | 2 | 207, 297 |
| I1215 | 2 | 217, 284 |
| I1217 | 1 | 227 |

They also found [a crash](bugs/bug-a-closed-sos-was-read-as-a-marker.md), in 14 seeds, minutes after it was written.
CI runs seeds 0 to 59, which takes about 45 s on two cores. A seed's faults that are traced to an open bug are demanded by that bug's test, and all its others by the plain one.

## What it can't show

The runs have one group, so no forward (I1213), and two members who always stay, so no hasty shift (I1212). No seed has shown I1214. Those three have cases.
Calls come only from the two who stay: `sos_swarm` has the rest. Nothing expires during a split, and the judge does not look at answers.
