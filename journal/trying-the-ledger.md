# Trying the ledger's changes on real processes

[Cuts](cuts.md), [shared questions](shared-questions.md), [offices](offices.md), [inquiries](network-crossings.md) and [shorthand](network-flow.md) came within an hour of each other. A tester who wrote none of them read them, and then ran a debug build of 689a01f2 with the harness of [the cases](../outside/cases/README.md), in groups of two to six.

## What was wrong

Both came with the ledger's naming of pins. Each showed in all of three runs, and 0.3.0 was right in the same story. [The open bugs](bugs/open.md) have the steps.

| | |
|---|---|
| I690 | The first choice of admins drops any brief that the chooser has not got: across a split, after being off, or after a lost disk |
| I691 | A thief pins on an admin's device that has been reported lost, and after the heal nobody has a brief |

## Random runs

Fourteen runs of six nodes and 60 steps drew texts, markers, pins, splits, removals, reports of a loss, leaves, invitations, kills, renamings, and up to two wipes or restores. Half had admins from the start, and half began on 0.3.0 and were killed and upgraded midway. After a last heal, every question was answered with "they stay".

Of 394 messages 385 were saved, and the founders ended with 13 marked. No run broke any of these:

- Members end with the same epoch, members, admins, name, brief and marks, and none waits. Those who were never out have the same map.
- Those who were never out have every saved message.
- Nobody reads what was sealed by a sender who did not list them.
- Texts come unchanged, once and in order.

The third, and the order, were not checked for senders who lost a disk. The runs could find neither bug: they ask only that members agree on the brief, and in both they do. They did not time the ten seconds.

## Stories that held

Each ran once, unless it says otherwise.

| change | story |
|---|---|
| Shorthand | 28 texts: other scripts, emoji, NUL and control characters, 16,384 bytes of five kinds, and lengths around a prefix's growth. Each was sent under 0.3.0, left waiting under 0.3.0, left waiting under 0.4.0, and sent under that. All 112 came unchanged and once, through kills, a restore with the drafts in it, a reader's wipe and retries of every key. The 28 came whole in a handover, and six in forwards |
| Cuts | A restored member takes a reported thief's marker before it hears of the report, and ends without it |
| | The only member who could have signed a cut is reported lost. Another keeps the marker, also through a wipe |
| | Someone leaves under 0.3.0 and is reported lost, before the upgrade or after. The marker and brief stay, also through a wipe |
| | A leaver who is cut off marks and pins, with admins or with a kill. Both count after the heal, as they did not in 0.3.0 |
| | A returner's own saved marker is off its map while all its witnesses are off, and comes back with them |
| Questions | A member is held, and the holder leaves or another member is wiped. The held one reads nothing, and the other member's one answer brings it back |
| Offices | The replacement of an admin who was unmade, or was removed and invited again, is no admin |
| | A revocation brings back the true brief, whether the thief was an admin or made itself the first |
| | An admin's pin from before the report of its loss stands, and reaches a joiner. So does a brief across the upgrade. Members agree on the pin of an admin who was unmade or plainly removed in a split |
| | A pin's retry gets its first ID after the upgrade, after admins are chosen, and after its sender is unmade |

## Wrong guesses

- A wiped member waited over 35 s for two who had just been removed and were off, and listed them as `unheard`. It does so with no question open too, and in 0.3.0. K77 speaks only of members.
- A leaver's last marker seemed lost. It had been written within a second of the join, while the node was listening, and was rightly `unsent`. A joiner's first message took 1.4 s in two runs, and 0.6 s in one of 0.3.0, on a busy machine.

## Only from reading

- The causes of both bugs.
- I690 should also show where admins are from 0.3.0, when one follows the changelog's step and chooses them again without having the latest brief.
- I691 should show for any member's device in a group that once had admins, since its ledger goes on naming the brief.
- No way was found for shorthand to use a key with other bytes: a draft keeps its spelling in its stage. Clients can't see ciphertexts, so the restore above does not prove that.

## Not tried

Inquiries between places, since all nodes were on one subnet. Doubted acknowledgements, the tap that puts back a lost device's expiry, mail, expiry, wrong clocks, and tampered programs.
