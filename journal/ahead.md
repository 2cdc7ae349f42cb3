# Messages behind one that is missing

An independent check of 94afb9c found five wrong answers about messages. Each now has a test that failed before its fix.

## The gap

A sender writes M1, two people join, and it writes ten more, which are saved. Then all who hold M1 are destroyed. A fourth
member has the ten on its disk, and had not been shown them after half an hour (`predecessor-died-with-its-holders.toml`).
We had [listed this](lost-messages.md#gaps) among the things that no protocol can do, because a lost message looks exactly like one
that is behind a partition. That is true. The mistake was to think that a reader has to decide between the two.

| rule | what it does |
|---|---|
| Wait for ever. | Saved messages stay unread. |
| Skip a gap once a witness is seen to lack it, as we did. | It needs witnesses in the envelope, rounds of asking, and tunnels for those. It takes over 40 s, and does nothing if the witnesses are dead. |
| Skip after a while. | Any long partition breaks the order, and nobody is told. |
| **Offer the later ones ahead, marked, and show them again in their turn.** | Chosen. The inbox is never out of order, and it takes one timer and no frame. |

The waits are 15 s, and 1 s for an urgent message: half of what is promised. We did not measure others. A gap that the reader has been
told of is not waited for again. The cost is that a client may get one message twice, and that the mark stays if the message never comes.

A receipt now covers what was offered ahead. So *saved* no longer waits for the sender's earlier messages, which it did only so
that no saved message could be stuck behind a gap. That rule's three exceptions for dead members and restored disks went with it.

## What was dropped in silence

A leftover that came after its successors, and a message that would not open, were acknowledged and then shown to nobody. They are now
the events `late` and `unreadable`.

## Order after a lost disk

A new life began a new chain, even when it had its old messages back. Now a node's own messages pass through its inbox like anyone's, and
join the chain as they are shown. If it has written before they come back, the chain has two ends, and the next message names both.

That leaves what it wrote before it had them back, which no message can name. Its logical clock has started again, so the app put those
above the old ones. Now the app orders one sender's messages by its wall clock, and gives each the highest logical clock up to it. The raw
wall clock would not do, since setting it back would reorder a sender who has lost nothing. So a message also says how far it has been set back.
A device that loses its disk and its clock together is still listed wrongly.

## A sender who starts alone

After 4 s of silence a node used to seal by what it had, and a restored one then sealed for someone whom it had removed. It now waits
until it has heard another member. A restore can't be told from a restart, so every start pays for this. A node that starts out of
everyone's reach loses little, since nobody could get the message then. It can still remove the dead, and write once nobody else has a seat.

## A receipt that waited for a ledger

In seed 20070831, two readers held messages back for 10 s, waiting for updates that they had refused, and one was destroyed before it gave its receipt.
Now they wait for 6 s, and the full ten only while a ledger is on its way. We tried 3 s first, which failed the test that such messages are held back at all.
A receipt for what is on disk but not yet shown would take no wait, but then nobody outside the node could check that *saved* was true.

## Leaving

A removal names the last messages that its author had seen, and those are not marked. Someone who left named numbers that it had yet to use.

| rule | what it does |
|---|---|
| A removal vouches only while its author has a seat. | Our first fix. It marks all that a leaver ever wrote, for anyone who catches up afterwards, and so silences their urgent messages. Leaving is common. |
| A member signs the removal again, with what it has seen. | Not built. It needs a rule for who signs, and fails again when that member leaves. |
| The leaver names its messages by hash. | Not built. It covers only as many as fit, and they can be written now and released later. |
| **The first, and failing that the word of a member who got the message in time.** | Chosen. It is one unsigned byte, believed only in another member's backlog. |

A leaver can still be heard unmarked through a member who has not heard that it left.

## The swarm

A scratch change drew the dense seeds: 4 to 8 nodes with 6 to 14 troubles, most of them lost disks.

| seeds | commits | how many | never sent | other promises about messages | other failures |
|---|---|---|---|---|---|
| from 41000000 | MLS | 6,000 | 0 | 0 | 2 agreed late |
| from 42000000 | MLS | 20,000 | 2 | 0 | 2 agreed late |
| dense | MLS | 12,000 | 3 | 0 | 2 late; a wrong roster and a wrong word, both in schisms |
| from 43000000 | flat | 24,000 | 3 | 0 | 0 |
| dense | flat | 12,000 | 7 | 0 | a wrong roster |

We read the histories of all fifteen. They are the price of waiting to hear a member. In each, a node has started, and nobody whom its
ledger seats is in its reach, but the verdict counts someone who is.

| that one is | for example |
|---|---|
| invited from beyond a cut, and neither of the two can ever hear of it | 42009970, 42010988 |
| removed by the sender, but still listed beyond a cut | 43016554, 43023017 |
| on the other side of a schism | three of the dense seeds |
| invited only after it was last in reach | 43022085 |

Taking a former member's answer for enough would pass some of them, but that answer shows nothing of the removals since. So they still count as broken.
