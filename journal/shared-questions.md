# Shared questions: how does a doubt about a member reach joiners, and one answer serve all?

## The problem

A node that was shown a removal which it could not take asked its own user, and kept the question and the answer on its own disk. So did one that suspected a lost device's guest.
Joiners, wiped members and outsiders then missed the question and wrote to that person (Z4, I341, I342), or missed the answer and waited (I424). Each user had to answer for each person,
which is why only 64 of one starter's fallen removals were asked about (K31), and why messages stood still after a long split (K73).
`Allege`, `Accuse` and `Acquit` had each carried a part of that into the ledger.

## The options

Only the last was built. The others fell on reading the rules and the attack tests.

| design | |
|---|---|
| Every doubt is a `Hold`, and every answer a `Tap`. This was the plan | A hold takes the seat. One person who is out for cause could then put out all the rest by signing their removals, which `a_removed_member_has_the_group_told_of_only_a_few_…` forbids. To hold an admin opens the group, and to hold the last witness lets [strikes](strikes.md) in. Two accused would hold each other. And a generous `--since` would put out every honest outsider |
| A doubt makes its person *doubted*, for which holds and taps exist | Whoever is doubted vouches for nothing. A thief could so take away all of a group's witnesses |
| The person keeps the seat, and epochs leave them out | The roster is the ledger's members everywhere: in proofs, in the mesh and in the committer |
| **A `Question` and a `LetStay` in the ledger, and a `Hold` only where it is safe and needed** | Two new updates, in place of three |

## What is built

[The specification](../docs/spec/ledger.md#taking-updates) has the rules. Their reasons:

- **An answer names the question, and need not follow it.** Nodes with the same evidence put the same question, so two who sign it at once cost no second tap.
- **No summary is signed while one is open,** and one that a summary hides is put again. So summaries keep their format.
- **Both go by the committer's turns.** `Allege` was signed at once by everyone who was shown the removal.
- **A hold waits for a message.** Whoever is held misses what is said, so nobody is while nothing waits.
- **A guest of someone in question is in question.** The first form held only the person, and talk went on to a second device that they had invited during the split.
- **With admins only they hold, and on their own evidence.** A plain member's hold would have to carry signed removals and the joins that lead to them, and no plain member could undo it. So while no admin is in reach messages wait, for any member's answer.
- **A suspect needs no `Question`.** Every member finds suspects in the ledger. Outsiders had been left out only because each would have had to answer.

A node that had applied a removal itself still asks its own user. Its promise is that the person reads nothing that *it* sends, and nobody else can give that up.

## Wrong guesses

- A no to the other side makes its removal fall, and that raised a second question about the same person.
- One answer at first muted all former members, as it had on one disk. Shared, that hid a second, honest remover from everyone.
- Signing no summary while puppets stand too kept a group with 520 of them from coming back in time. Only suspects stop it.
- In I341 the colleagues had not removed each other: the guest's own node had removed them.

## What it gains and costs

| | before | after |
|---|---|---|
| The four open cases of Z4, I341 and I424 | wrong | right |
| One starter's 90 fallen removals | 64 at most are asked about | all |
| Answers about one person | one from each member | one |
| `--example splits -- 6400000 100`, before guests were asked about | 8 need a yes, 4.4 taps, none fails | the same |

Those users answer at once, so that run shows no gain. A scenario's `hesitation_s` now makes them slow, and one in eight of the swarm's small seeds has that and such a split.
With 200 members, of whom 98 write at once, a test allows four each of `Question`, `Hold` and the answer.

| on new seeds | |
|---|---|
| `QUESTION_SEEDS=1000..1200`, with joins, leaves, wipes, summaries and admins | none fails |
| `--example splits -- 6410000 60` | none fails, 8 need a yes, 5.7 taps |
| `swarm --from 64100000 --seeds 300 --max-members 24 --summary-period 3` | none is wrong or stuck, and 6 are late. The two with a late roster were run without the change, and are late there too |
| 45 seeds with the new story, from 64000005, before guests were asked about | 64000405 jams, as it does without the change. Of seven that were traced, two had a hold |

No run had 500 members and a question.

**The price:** two former members, or one and a newcomer whom it has misled, can have up to half of the members held until one member says no. Before, they could only make everyone's messages wait.

**Not done:** a node's own questions (`questions.rs`, `unlinked.rs`, `wary.rs`, `reported.rs`) were not merged into the table, so the product's source has grown by 320 lines.
A wiped member is still asked itself about a fallen removal, since its lost disk may have applied that. The swarm has no removals for cause, admins or lost devices, so only `shared_questions::` draws the first two, and nothing draws suspects.

## What a held member has missed

In 0.3.0 messages waited for the answer, and then went to that person too. With a hold they never came.

| design | |
|---|---|
| No hold, as in 0.3.0 | Loses nothing, but an unattended group stands still |
| The answer opens the door to those epochs, as for a replacement | Both sides of each comparison would have to agree on which epochs those are, also behind summaries. And the reader has no place in their rosters, by which order and receipts go |
| Whoever lets them back hands over all, or holders take turns. This was the plan | A sender may have removed that person across a split, and written under the same epoch, since it already leaves them out. Another holder can't tell, and would break the removal promise. A tapper who joined during the hold lacks the messages, and turns need a list of what each handover covers |
| **Each sender hands over its own** | Chosen, and the only one that was built. It needs no turn and no new format, and goes through the sender's own gate, as the waiting message would have |

A hold is noted only if a question about that seat was open, so a guest whose inviter was removed is handed nothing, as before. The note goes once the other side's removal is taken, or a removed person's second device could read its way back.
At first only holds that came as new updates were noted. Five of the 24 random stories then lacked messages, since joiners and wiped members begin at a summary. So the past is searched too, as it comes.
A sender notes what it has handed over. After a lost disk it goes by its own handover, once that has come back.

**What it costs.** The returner gets one handover from each sender, and not one conversation. Those are quotes, so an order among them does not ask it, and the roll call says that it was left out.
A sender who has left or is destroyed before the answer hands over nothing. In 0.3.0 its message would have reached nobody, and any member can share it by hand.

The verdict takes a handover that no client asked for only from a node that has seen someone back in an overturned seat, and holds it to all else that it asks of a message. The judge in `outside/promises` lets one pass on like grounds, and checks nothing of it.
