# What does a new seat know of the present?

Each node works out the brief, the markers and which orders stand from the messages that it can read. Whoever was out can't read what ended some of them, and took them for current (C4, G2, C9).

## Markers and orders

| option | for | against |
|---|---|---|
| Members copy all markers to each new seat, as they do the brief | All maps are the same | Every joiner reads where casualties were, from before its join, and nobody has chosen that |
| A new seat drops all that it had | Nothing is sent | A hazard that still stands leaves the map, and an order that stands can't be answered |
| The returner asks a member about what it has | Exact | Needs a link, so nothing crosses by mail. A late cancellation from another camp is missed |
| **Marks for what has ended, and a member's word that those are all** | No text. It is what handovers had, and goes as any message | A marker that was placed or moved meanwhile takes a handover |

Only the last was built. A handover's markers now go on the map, which they did not.

- **Who is owed a mark?** Exactly: the readers of the original who are none of the end's. But finding an original by its ID is a search of the log, and the teller may lack it. So it is whoever had been seated before the end's epoch, and is not in it.
  The price is marks of messages that the returner never had, against which guesses can be tried if those were sent with no retry key.
- **Time is the ledger's depth.** A node that has lost its disk does not know at which epoch its seat began, and clocks are wrong. Across a split depths only roughly agree, so a member may vouch for more than it saw. The other side's marks follow at the heal.
- **A mark is anyone's word,** and only a sender may cancel. So it ends only a message of an earlier seat, and makes any other *unknown*.
- A returner passes on the marks that it was given, or three shifts that never all meet would lose them.

## The brief

A pin was owed to whomever no epoch of it listed, and now to each seat. So a returner's old pin can be set aside, whatever number of changes it has missed.
Dropping it outright would leave a group without a brief once all its members had been out together. So it is shown, as unconfirmed, while there is no other.

## What was written just before going

A member's pin and cancellation were saved on one side of a split, and the other side then removed that member without cause (S6). They counted for those who had them first, and were marked for the rest.

No node can tell that from a thief who writes, *after* such a removal, to a member who has not heard. In both, the removal has not seen the message, the message's epoch lacks the removal, and a member holds it unmarked.
The two are concurrent: which came first shows only in wall clocks, of which the removal has none and the message has its sender's. A restart between the two shows nothing either, since honest members restart in splits too.
So either both count everywhere, or neither anywhere, or members differ for good.

| option | |
|---|---|
| Nowhere: members mark it afterwards | A saved cancellation is undone, after people have acted on it |
| The remover signs a second later | Narrows K61, and does nothing for a split |
| A member's word counts, unless the removal was for cause | Built, and narrowed: it gave up a protection that a test holds |
| The same, but not in a run that is new to a remover who had seen others | Built. Members still differed on an honest member who had restarted, on a thief, and on what came before a remover's join |
| **The same, and whoever had a disputed message judges it again by the removal's date** | Chosen |

What comes once every member has applied the removal has nobody's word, and is marked by all. An exception for epochs from before the remover's join [let a thief through](bugs/bug-what-the-rule-for-new-seats-broke.md).

S6, S3, J2 and S11 had one cause: a node judged a message once, on arrival, and its own never. Now the removal has a date, and a member who had the message holds that against the time at which it came there. Neither clock is the thief's.
If it came later, that member marks it and undoes it. If not, its word takes the mark off for the rest, who ask only those who have the removal. So clocks decide which way it goes, and agreement does not rest on them.

| date of a removal for cause | |
|---|---|
| None: all that it has not seen is undone | A later joiner's removal would undo a year of briefs and cancellations |
| The loss, or else its author's join | Built. It [undid an owner's saved work](bugs/bug-a-lost-report-undid-saved-work.md) |
| **The loss that an officer states, or else its signing** | Chosen. What a thief writes to a member before a member's report counts for all |

**Costs.** A removal is 5 bytes longer, and there is a new request and a new event. What an honest member wrote on one side of a split is undone there if it came after the other's removal for cause, or after a removal and a restart. The texts stay, marked.
Undoing a pin or an end reads the group's whole log once, in one step. A message that a member saves is first marked for those who fetch it, and cleared some seconds later.
That asking goes to eight members in a run, or [by mail](bugs/bug-by-mail-camps-can-differ-on-last-words.md). So if few of a large group had it, it can stay marked for some.

## The swarm

`present_swarm::` draws orders, answers, briefs and markers among leaves, returns, splits and lost disks. In 3 of its first 60 seeds a member's seat was overturned, and not removed, and the first rule had left that out.
