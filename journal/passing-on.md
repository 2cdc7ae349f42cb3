# What is passed on names its source

## The problem

Members take turns to send joiners [copies of the brief, and marks](present.md) for what has ended. Those were in the member's own name, and only a member could send them.
So a thief's brief held for all once an unaware member had copied it (I73), and a returner could not tell word of a true cancellation from that of a marked one (I300).
A new shift that removed the old one within seconds had no brief (I325), nor had the relief of someone who left while all passing waited for a removal's date (I480).

## The first design, and why it was not built

It was from reading: a seat pulls the signed originals from any holder, and [the cut](cuts.md) judges them.

| part | what a closer reading showed |
|---|---|
| The cut judges the brief | A cut has only what a remover or a member had been shown. A shift that removes all others has seen none of their messages, so in I325 itself the cut covers nothing |
| A signed quote | It shows only that the author wrote it, and not that it is current. A member who would lie about a source can pin instead, and where there are admins the ledger has the hash. It costs a header and a signature for each copy |
| A pull | Every joiner of every group would ask, though most have no brief. What is pulled is in no archive, so expiry, a lost disk and mail would each need a case |
| Deleting the turns | Mail, an open SOS and spare keys need a message in any case |

## What was built

**A copy names its source:** the author's seat, the pin's number, and when the first copier had it. It falls if the cut does not cover that, and a removal for cause has an earlier date. That is the rule for a member's extension of a cut.
A copy of a copy keeps the date, so a report of the author a month later takes no brief from a shift that never had the original. A handed marker is judged alike, by its handover's date.

**The brief is a function of the pins that are held and the ledger.** It was a row that each pin changed, with more rows for rivals, for who held a stale pin and for leavers' pins, and a pass over the whole log to undo one.
A copy that falls and rises with the ledger would have needed more undoing. Now nothing is undone, and groups with admins go by the same code. An upgrade lists the pins from the log, which ends I332.
The price is a scan of up to 512 rows at each look, and an order among over 16 rivals that goes by epoch before clock.

**Someone who is out says what it owed** to a member who was invited before its seat ended. That member seals it, so it has the expiry, the repair and the mail of any message. It is shown as unconfirmed: a removed member could have made it up.
Nothing is said where nothing is owed, which is every ordinary change of shift.

**An end has a second mark, which names the seat that it was written in.** A returner who has a marked end believes word of one from a seat that has no marked messages.
A source for each mark would have made them four times as long. It would also let a thief's end fall at a returner who never had it, which was left as [I761](bugs/bug-word-of-a-thiefs-end-stays.md).

**An end that a handover outlives is sent again by the handover's reader, salted** (I271). Keeping plain marks had been rejected, since they let an expired text be guessed. The salt is a hash of the quotes' keys.

## What the swarm found

`present_swarm::every_shift_…` draws hasty shifts, and thieves who pin beside a member who adds someone. All of its 60 seeds failed before the change, and 43 after the first version, which passed every scripted test.

| fault | mend |
|---|---|
| The date was the cut's, which leaves out a remover who is distrusted later. So a second theft brought back the first thief's brief | Any remover's date counts, unless that one is distrusted and the author is a member again |
| A leaver's marked copy was shown, and not passed on, so the shift after lost it. That was so in 0.3.0 too | It is passed on as that leaver's word |
| A returner who still had the pin passed such a word on in its author's name, which fell if that one was distrusted (2 seeds) | It names the former member who said it |

## The present comes with the join

A joiner can remove all others as soon as it has the ledger. So whatever comes later than that can be missed, however soon it is sent (I870). The options were weighed on paper.

| option | why not, or why |
|---|---|
| The brief in the join | The ledger never expires, and former members can fetch it |
| A faster first fetch | It narrows the gap from a second to two round trips |
| A joiner's removals wait for the brief | It can't know that one is due, and a removal must not wait for those whom it removes |
| **Whoever serves the page with the join says the brief and any open SOS first** | Chosen. It is the frame that a former member uses, and is sealed only if the giver is out and no message has come |

So there is one rule for the brief and an SOS: what was only *said* counts as its giver's hearsay, once they can no longer send it. The brief crosses the air twice for each joiner. Groups that have had neither send nothing new.
Marks have [a source](bugs/bug-word-of-a-thiefs-end-stays.md) now too, and hearsay [a date](bugs/bug-an-unconfirmed-brief-falls-with-a-later-theft.md). The hope was for fewer lines, and there are more: turns, mail and expiry still need the messages.

## On new seeds

| tester | seeds | |
|---|---|---|
| Both runs of shifts, with no excuse | 1000 to 1199 | All pass. 142 and 141 have a brief on a former member's word |
| `sos_swarm` | 69000 to 69299 | All pass |
| `office_swarm` | 1000 to 1039 | All pass |
| The other runs of `present_swarm` | 1100 to 1199 | 1155 and 1182 fail with oversight, as they do without these changes |

By their stories alone: in 1155 a member pins who has not heard that there are admins, and the judge expects that to count. In 1182 an admin pins straight after a heal.
Its new `Brief` keeps only the rivals whose messages it holds (`pins::hashes`), so one that the ledger already names is dropped unseen. That is I900. To keep every named hash would keep for good those whose texts are gone. [It does now](bugs/bug-an-admins-pin-took-down-an-unseen-rival.md), up to the length of the list.

## What is left

[Three gaps](bugs/bug-three-gaps-in-passing-on.md) were found after the last fixes.

- What is said with the join is said once, and is in memory until the joiner's turn. If it is lost, or the joiner restarts in those seconds, it takes a former member in reach, as before.
- A former member's word needs a link: [I760](bugs/bug-a-hasty-shift-misses-an-sos.md).
- A remover for cause whose clock is slower than the brief is old makes its copies fall, unless a member has the original. That is I76's limit, and before it took no copy.
- A copy of a pin that is marked for a removal *without* cause still counts, for all alike. To judge by such a removal's date would let any slow clock take the brief from a new shift.
- A former member's word is taken only while there is no other brief, and goes into the archive only once its reader has accepted the group.
- I326 was [fixed later](bugs/bug-a-returner-gave-a-replaced-file.md). A correction has to name the version that has its file, and that must come from the client's request, since a retry's ID follows from it.
