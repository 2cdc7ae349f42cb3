# Readers: can a removed member, a revoked device or a puppet be made to read?

## The problem

[The rules of membership](membership.md) had been attacked only by those who made them, and briefs, mail and [dated losses](dated-losses.md) had since been built on them.
This was a search by reading the code afresh, with a story in the simulator for each suspicion. Each leak below was seen to happen before it was mended.

## What leaked

| the story | the cause | the cure |
|---|---|---|
| After a heal a node is shown a message, and its user answers before the ledger has come. | The gate looked only at the node's own ledger. | [A wait](#the-wait). |
| A pin overtakes a removal, and the link breaks. Or the removed member carries a stick, and drops its first bundle. The reader **copies the brief to the removed member by itself.** | Whoever a pin's epoch left out was taken for a joiner. | No copy until the node holds that epoch's ledger. |
| A removed member steals a device. Its old key invites a puppet, and the stolen one invites that again. **The puppet outlasted the revocation,** with or without cause. | The reckoning took any join by a key that is not lost for rightful, though the ledger did not. | A join beside a member's removal of its author gives no claim against a thief's. |
| A removed member with an officer's notice puts its remover out, through a member who has not heard, and confirms an heir. **The remover gave that heir the key of the epoch after the removal.** | Questions and wariness shut the gate, and not the door. A node that is out doubts nobody. | A wary node's door follows only a confirmer whom the epoch lists. |
| That remover is invited back, and repeats the removal. A summary hides that the puppet's host was the thief's guest, so the puppet is cleared for all. | The hold followed only the invitations in memory. | It also takes strangers whom a summary says that a stranger invited. |
| A puppet's newcomer has a ledger that is apart, so a member repeats the removal to it. The repeat follows a summary with the puppet in it, which then reads on. Found by 1 of 1,500 new walks of `outcasts`. | A repeat seems to have seen all that it follows. | The newcomer is asked about that person's guests. A hold beside the repeat would have vouched for the summary. |

The first two are one kind: an epoch says whom it leaves out, and not why. The next two are another: a second judge of trust, beside the gate, that had not learned a rule of the first. In the last two, a second removal has seen more than the first had.

## The wait

| option | |
|---|---|
| Withhold the message until its ledger has come | Not built. A liar would delay only itself. But a returner's urgent messages would wait for weeks of updates. |
| Wait whenever a message's ledger is lacking | Not built. Most such epochs leave nobody out, so nothing is at stake. |
| **Wait only for someone whom that epoch leaves out, and out of one ration** | Chosen. The answer leaked in the story before, and in none of its 12 seeds after. Steady chat costs one comparison for each message. A liar gets 3 s, and then a hundredth of the time. |
| Then ask the user about those people | Not built. It would close what is left. But any member could then stop any other's messages until a tap, with nothing signed that names it, and an epoch also leaves out joiners of whom its side has not heard. |

A ration for each sender would stop a liar from using up the others'. But a liar can add any number of senders.

## A wait that ends in a question

The last option above was built after all, since the answer still leaked whenever the link broke again. What had spoken against it was the joiner whom the other side has not heard of: to ask about one would be a false question, in a run where nobody was removed.
So a node has to tell the two apart, with no ledger and perhaps no link.

| how | |
|---|---|
| Ask the sender | Not built. The link is what is missing, and honest senders on thin links would wait a round trip |
| A count or a list of removals in each message | Not built. Every message would pay, and a count does not say whom |
| Whether the sender was in reach when the person joined | Not built. A jam looks like reach |
| **What the epoch's signers are known to have held:** the joins of those whom it lists, their own updates, their earlier epochs | Built. It needs nobody's word. It misses the newest member, if the sender has signed nothing since that join |
| **The prover's word,** four bytes for each of up to 16 seats, once in an answer | Built. It comes with the key, so no message can be shown without it, and it covers that newest member. Each letter has it too. A liar can leave it out |

A joiner whom neither shows to be out costs the old wait of 3 s at most, and no question. Both sides of a split can invite one person, whose join then seems to vouch for earlier ones. That errs towards a wait, and was not seen.

The question comes only once a message is held up, and ends by itself with the ledger. A first draft left it standing in 2 of 16 random thefts: a member had followed the thief's branch and written there, and that ledger never comes.
So it also ends when a signer is distrusted, or when that member writes to the person again.

**In advance, a returner did write to a revoked key's guest.** We had taken that for a race of milliseconds, since notices go with every hello. But members who are not of the organisation never take one.
The giver now says which notices it has. To send it the revoked keys was not built: it would tell outsiders of them, and there can be thousands.

## What held

| tried | how |
|---|---|
| Asking for the names of urgent messages, and for later ones by name | A test. Only shelves that list the asker are gone through. |
| Taking a seat back, and what is written while listening | By reading. The first goes through the one change of the ledger that raises questions and wariness, and the second through the gate. |
| Ending a doubt by a hello's heads, or a false time of loss | By reading. Each speaks only for its own sender, and time asleep errs towards asking again. |
| Mail for the doubted, the revoked and heirs; handovers; fixes | By reading. All use the door or the gate. |
| Skipping a reckoning with updates that seem not to touch the loss | By reading. Puppets stay among the concerned when they are out. |

## What is left

- If the ledger never comes, and neither the signers' past nor a prover shows that the newest member is out, the answer still goes to that person.
- A returner whose advance comes to nothing asks only about those who stood in its old ledger. To ask about later ones it would have to keep that head's roster until the ledger comes, and would then ask about honest joiners too.
- A giver who leaves out the unfounded, and withholds the past, is believed. So is an honest one whose summary was stored in disk format 11. Release 0.1.0 had no taps, so its summaries hide nobody.
- A brief whose ledger a node refuses for good was not copied by that node (K12). It now is for those whom its user invites afterwards, unless it leaves out anyone else.
