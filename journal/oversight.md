# An order outlives its sender's shift

## The problem

Only an order's sender knew who had acknowledged it, and only they could cancel it. Their relief and the group's admins got "this node sent no such message". No screen listed the orders that were open, and a count that included a box never filled.
The options were weighed on paper.

## Who has answered

| option | why not, or why |
|---|---|
| Each answer is a message to all | [55 MB for one order to 500](orders.md) |
| Each answer is owed to every admin too | An admin whose phone sleeps turns each into such a message, and a relief is not known yet |
| The sender passes on what it has | It has gone, which is the case to be served. And it would be one device's word for all |
| **Whoever oversees asks each member, by the question that a sender asks** | Chosen. No frame is new, and nothing is sent unless someone looks |

The price is that a member who told the sender, and has been out of reach since, shows as awaited. The screen says so. What has been learnt is kept.
Those who have answered are asked again, at the same pace: an admin who was out when someone said "unable" can't read that message.

## Who can call it off

A withdrawal belongs to its sender's own versions, and everything that reads one relies on that. What takes a marker off has no author in its rows. So a call-off is a kind of its own, and uses the marks that tell absentees of any other end.

| a reader believes | why not, or why |
|---|---|
| Anyone, and only the caller's node checks | A volunteer's tampered device ends any order |
| Whoever is an admin now | The order comes back when its caller's shift ends |
| Whoever was one in the message's epoch | Choosing admins takes no commit, so the epoch may not show it |
| A signed setting in the ledger, as for the brief | A relief has no right there, and each order would grow the ledger |
| **Whoever is or has been an admin, or a relief of its sender's** | Chosen. It only grows, so readers agree. The caller's own node is strict |

So a former admin who is still a member can end an order with a tampered device, in their own name. From anyone else it makes the order *May no longer hold*, as a forged mark always could.
That is also what a reader shows who lacks the proof: one who got the ledger only as a later summary, or never had the handover.

A relief is someone to whom the order's *sender* has handed over, or their relief in turn. Anyone may share history with a joiner, so anyone's handover would let two volunteers end any order.

## Which orders a handover gives

At first any handover made a relief. That [failed in four ways](bugs/bug-a-handover-did-not-say-whom-it-made-a-relief.md). These were weighed on paper.

| option | why not, or why |
|---|---|
| The message lists the orders' IDs | The keys for 100 readers leave room for about 50. And it would show later joiners IDs against which to try guesses at a text |
| Each handover quotes those before it | A handover is never quoted, and the first may have expired |
| **The file lists them, and the message's kind says whether there are any** | Chosen. Its readers know each order. The rest follow the line of reliefs as before, without the handovers that give nothing |

A node that has been a member since the order checks that line itself. A later one takes the word of whoever named the order to it, so a tampered sharer can end an order at its own readers, who have only that sharer's word that it stood.
When a handover expires, those that its readers have made go on standing for its sharer. Otherwise the third shift would be believed by nobody from then on.

## Open, and boxes

An order has no "done". It is *open* while it holds and some member has not acknowledged it, and a plain member knows that only of themselves. A cancellation was never listed, or each stale order that was called off would leave another.
But that [hid who might still be carrying the order out](trying-orders.md). Now it is listed until someone has acknowledged it, and all whom the order is known to have reached. So a dead phone keeps none open.

A box is a device whose certificate has the role "box". If a device said so itself, anyone could drop out of a count. Without an organisation there are none.

## Random runs

`present_swarm` has a third kind of run, with handovers, call-offs and an admin who may leave. Seeds 0 to 59 drew 261 call-offs and 52 handovers, and all passed.
At first six failed, since the judge did not know that a handover brings markers. Those runs have no expiry, summaries or removals for cause, which have one scripted test each.
