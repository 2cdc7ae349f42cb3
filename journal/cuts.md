# Cuts: which of a former member's messages count

## The problem

A message from someone who is out is shown, but marked `after_removal` if a thief may have written it, and then changes no brief, marker or order.
Up to 0.3.0 "it came in time" was an unsigned flag on each copy. A reader who lacked that word asked up to eight members for it, by a request of its own or by mail.
The flag died with a disk or a shift, and a sender judged its own messages by another rule. So members ended with different maps and briefs: I77, I6, I500, S11 and I571.
Each had a test that showed it, and [each earlier fix](present.md#what-was-written-just-before-going) had added a case.

## The design

A seat's *cut* is the set of its messages that count. `Ledger::cut` works it out from the seat's removals and from a new update, `Cut`, by which a member adds what it had in time.
A node holds its marks against that whenever it may have changed. What is covered is cleared. What counts there and is not covered is either marked, by the removal's date as before, or signed for.
So there is no lasting state in which two members differ. Clocks decide only what a member signs.

| question | options | chosen |
|---|---|---|
| Who signs? | All who have more: 498 updates for one leave among 500. Or in turn, by rank | In turn. 1 of 498 signed, and 3 of 58 with 60 others just switched off (`cuts::few_of_hundreds_…`). The turn waits for the removal's commit, and while a link is congested |
| What does it name? | The last number of each run, as `seen` does; or ranges | Ranges. A thief can have a message with the highest number offered ahead, and a last number would then cover all its future |
| Whose word counts? | Only a member's, as in 0.3.0; or anyone's who is not out for cause | The second. The first is the cause of I77. When a signer is removed for cause, those who have the messages sign anew |
| A `Cut` made in ignorance of a removal for cause | Void unless it names that removal; or dated | Dated. With names, a revocation a month after a leave would void that whole history |
| Summaries | Put cuts in them; or rely on the past that every node fetches | The past. A summary would grow by up to 16 runs for each former member, and old ones must keep their hashes |

## A leaver's own numbers

The first design, from reading, let a leave's own `seen` count until a removal for cause. That needs no update at all for an honest leave.
But a tampered leaver could name the highest number and write unmarked for good, which `removed::someone_who_leaves_cannot_vouch_for_its_own_future_messages` forbids. None of these options was built but the last.

| option | |
|---|---|
| The leave's numbers count | Gives up that test |
| The leave lists hashes of its last messages | Exact, but a shift's history is hundreds of messages in hundreds of epochs, so I6 stays |
| It has a digest for each epoch | Likewise unbounded. A digest of a run can't be checked by a reader who joined in the middle |
| Only messages that come within ten minutes of the leave | A clock, and a long backlog on a radio link takes longer |
| **A member signs for them once it has been shown the last that the leave names** | Chosen. No number is then left to use |

That costs one update of about 200 bytes for each leave of someone who has written. But a tampered leaver could hold its numbers back and use them once: [I630](bugs/bug-a-tampered-leaver-is-heard-once-more.md).

## A leave is bound to its messages

| option | |
|---|---|
| A hash of the last message alone | The liar writes that one beforehand, and those before it later |
| Each envelope has the hash of the one before | Exact, but every message pays for it |
| Hashes only of what is not saved | I6 comes back, where the holders have gone |
| **A hash for each *passage*: successive messages that the same present members hold** | Chosen, and the only one built |

The table above took a digest for each epoch to be unbounded. But epochs matter only where a member who is still there came or went, or where a shelf expires, so most leaves have one passage for each run, at 20 bytes.
Beyond 32 the oldest are joined, first where their readers are the same: without that, a test's joiner was left with 18 of 80 marked. Otherwise only a reader of a whole passage can clear it, and it signs for the rest. The hash is of stubs, since one of IDs would let a text be guessed.
A leave of 0.3.0 has none, so what comes after it is marked, as it was then.

## What else it costs

- A message that only another member had in time is marked here until that member's turn: 1 s for the first, and 25 s for the last of 500. In 0.3.0 a copy from that member came unmarked.
- A message that was still withheld behind a gap when the removal came has no witness in that node.
- A wiped member marks an old leaver's messages until it has fetched that part of the ledger's past.
- A removal's `seen` now stops before the first marked message. Else a removal for cause would have cleared what the thief had written.

## Acknowledgements

The first design had the cut judge these too. It can't: a tap is no message, and a record of a loss has seen whatever a thief wrote before the revocation.
0.3.0 guessed, by the tap's own date, the order's, and whether the sender had been running. That dropped an owner's tap (Z3, I461) or counted a thief's (I304), since a delayed one and a backdated one are the same bytes.

Now only its arrival counts. One that came after the loss or the removal is `doubted`, in the roll call as in the log, and its author is still awaited. A sender with such a tap asks the remover when it signed, so neither's clock matters while that one can answer.

The price: an owner's tap that was delayed, or that comes back to a restored sender after the loss, had counted, and is now doubted. So is one beside a slow clock, if the remover can't be asked.

## On new seeds

| tester | seeds | |
|---|---|---|
| The rough runs of `present_swarm::` | 1000 to 1299 | No two members differ. The founder ends with 472 marked messages in all, and 738 extensions were signed |
| Its plain runs, with admins and without | 1000 to 1149 | Seed 1063 lacks an answer, as it does without cuts. That was I631, [an error of the judge](changed-tests.md#what-is-passed-on) |
| The swarm, up to 40 members | 300 from 57630000 | No two differ. Two joiners are late, in 57630235 and 57630263, where nobody signed an extension |

The rough runs were not tried on the old design. Their first draw had only 7 marked messages in 60 runs, so it gained a story in which someone writes while cut off and being removed.

## Earlier releases

The step to format 17 reads each message's last event, and lists the marked ones by run. The rest count, so their holders sign for them once they run. The case `upgrades/marks_become_a_cut` does that with 0.3.0.
A removal for cause from before removals had dates outweighed any member's word, but those who had the message first went on counting it. They now mark it too.
The flag stays in `Sealed`, unused, since handovers and mail on disks have it.

## What was deleted

Appeals over links and by mail, `Request::Word`, the wait for a member to bring a leaver's messages, the lists of cursors, the rule for over 16 runs, the three exceptions for a leave with no witness, and five tuning numbers.

## What the swarm's new check found

Seed 104 of `formers-owe-each-other` ended with a message that counted at one member and was marked at another. After the heal the member who had extended its cut was overturned, and whether such a one's word counts hangs on a line of invitations.
Only a removal for cause had made a node look at all senders again, so the witness never saw that it owed an extension. Now any change of seats does, while someone is overturned or doubted.
