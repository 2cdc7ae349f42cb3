# The swarm on the overlay

Most failing seeds are jams, and those hide the rest. So we also ran seeds with their caps lifted, a fifth of their loss and short bursts (*roomy* below), where a failure is a fault of logic,
and seeds with lost disks and 1,200 updates an hour. On the first draft of the overlay, 14 of about 19,750 roomy seeds were wrong or stuck. On a later one, with most of the fixes below, none of 26,500 was.

## Faults in the node

| what happened | why | now |
|---|---|---|
| **A restored node sealed for someone whom it had removed** (41603730). | Its listening took a survey's *missing* for *down*. A full uplink had dropped the soundings, and it gave up nine members in 2.5 s. | In a small group only the failure detector ends the wait. A node's own survey still releases its commits and removals, which give nothing away. |
| Nine wiped nodes were never found. | Retries in sessions that the peers had lost spent the budget as fast as it came, and an opening waits for a reserve. | One hint buys one opening at a retry's price. |
| A message never crossed a bridge. | The one member between two camps had been invited after it was sealed, and elders were looked for only among those in reach. | They are looked for among the missing too, when a successor or a bridge can't read everything. |
| An outpost heard no more news. | It had asked to follow a node whose backup had it removed, and believed that it had been heard. | The wish is kept whoever has a seat, and is repeated to a peer who says that the asker has none. |
| Two sides kept different rosters. | Nobody looked for the missing, since their gateway had been removed, or already had a relayed path and so saw no need. | The place is surveyed again, and such a path makes a link. |
| A message at the end of a chain was never called saved. | A relay forwarded onto a link that had worked before a cut. Nothing that is forwarded is acknowledged, so it never found out. | A relay no longer counts on a link to someone who is reported missing. |

**Wrong guess:** that the last two cures would do a large group no harm. With them, and with a missing member's hello counted as an echo, a star of 68 on thin radios agreed in time in 1 run of 16, against 9 of 16 without.
No one of them explained it. They now apply up to 36 others, and it is 13 of 24.

## Faults in the checks

- A node that roamed while it was stopped was invited with its old card, and the verdict counted that as knowing its address.
- A message that three lives had sealed was held against the last for the copy of the first. The attack now says which copy opened.
- The drill's first thief left without acknowledging a long answer, which kept the peer too busy for the second.
- Someone whom a sender had removed went on counting as its company until the next change to the group's seats.
- A removal that a restored node signed again, for a later seat, was taken for a wrong roster.
- A true word was called untrue because its starter had found a member whose address it was not bound to know.

## Jams: tried in vain

Of 66 stuck scenarios, each with two other seeds, 72 of 132 runs were stuck. Half lose over 15% each way. In the five collapsed channels that we traced, much of the load was soundings, and hellos that replaced lost ones and so spent no budget.

| change | stuck or wrong, of 132 |
|---|---|
| none | 72 |
| soundings keep to a quarter of the lane's pace under congestion | 74 |
| a first send to a suspect spends the budget | 74 |
| the same after one timeout | 85 |
| no least pace above 65% loss, and slower growth | 79 |
| all but the third together | 79 |

None was kept. Of 45 stuck seeds that were given 400 s, 39 came right.

## Open

On about 86,000 new small seeds at `9083825`, 7 were wrong, 465 stuck and 1,568 late. One of the wrong was the last fault in the checks above. Five were rosters on full channels, and the one of those that we
traced was still being mended when the run ended. A stuck seed showed that a hub knocked only at its first six spokes, and it now knocks at all.

- **The failure detector can still end a listening too soon** (55505958). All who answered had been restored too. Those who knew were behind a full uplink, were found down after 5.8 s, and answered a moment later.
- **A removed member can hide its removal from a restored node** by removing the witness first (43412636, with 27% loss). Both were restored, and the node took the thief's ledger before the witness's, whose word then no longer counted.
  Taking the word of all who stood on the disk would mend that, and would let any removed member put others out through any restored node.
- In a group of over 36, listening still takes a gateway's word on who is down.
- With a summary every two updates, members who were wiped or invited again can end with ledgers that are apart from a restored member's. Four of about 10,000 such seeds were wrong, one of which was the check's fault, before the overlay. On it, 3,500 had none.
