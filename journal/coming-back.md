# Coming back

## The problem

Whoever came back waited for everything that it had missed, oldest first.

| after | what waited | for |
|---|---|---|
| 120,000 messages, at 2 Mbit/s | the latest urgent order | 294 s |
| a lost disk, in a group of twelve | its own next message | 29 to 40 s |
| a lost disk, in a group of 450 | the same | 10 to 29 s |
| 2,000 updates, at 256 kbit/s | agreement | 28 s |

The first two are from real processes. Unless it says otherwise, each figure below is one simulated run, on the seed that was also used for tracing. [The manual](../docs/performance.md#coming-back) has the last ones.

## Newest first

| option | what follows |
|---|---|
| Pull the whole backlog newest first. | Every message is filed as early, offered, and shown again. Not built. |
| Ask for the urgent messages and the last screen outright. | Each holder sends what the asker has already. Not built. |
| **Ask for their names, and fetch those that are lacking as after a tip.** | Chosen. It takes one more round trip, and no new way to serve a message. |

A holder needs an index only of urgent messages, so ordinary ones cost no further write. It finds the last screen by merging the ends of the runs on its newest shelves. It leaves out the epochs that do not list the asker *before* it cuts the list to 1,024.
The other way round, a removed member could count later urgent messages by which of its own had dropped off the end.

The inbox waited 15 s before it offered a plain message ahead. Behind a long backlog that is now half a second, which also keeps the screen current meanwhile.

The app remembered what had come ahead only in the page, so a reload before the message's turn made it ring again. It now keeps the IDs for the tab's life. A page that is first opened in between still rings at that turn.
To ask the node whether the pin had been dismissed was written and dropped: a missed alarm is worse than a second one.

## A lost life's last words

The next message has to name, for each reader, the last one that listed them. That was learned by showing all the old ones in turn. A holder now names just those, and they join the chain at once.
The last message alone is not enough: someone who was out when it was written, and is invited again, has an earlier one. A late joiner may not hold that, so the word counts only for holders who share no more than whoever gave it.

A retry of an old message can then be sealed before its first sealing is back. It gets the mark of a possible repeat, as after passing members over. A node with leftovers still waits for everything.

**That gave a wrong answer,** which the check of the promises found on seed 6201 of `order`. A later reader was offered one sealing ahead, took the message for given, and showed it in neither turn. Offers and turns are now kept apart.

## Hearing 450 members

The doubt still hears each member at first hand. With its handshake that is about 530 bytes each way, so 450 take 1.0 s of a 2 Mbit/s radio, beside the ledger and the leaves. The target of 1.5 s is out of reach for such a node.

*Short* is `catch-up.toml` with 30 updates. *Mid* has 100 members and 398 epochs. Seconds until the first message is sealed:

| step | short: restored | wiped | mid: restored | wiped | two plain |
|---|--:|--:|--:|--:|--:|
| before | 9.8 | 9.4 | 13.8 | 10.1 | 1.9, 2.2 |
| 1 to 3 | 2.4 | 5.5 | 9.8 | 9.0 | 1.6, 2.2 |
| and 4 and 5 | | | 5.3 | 6.5 | 2.2, 2.7 |
| and 6 | 2.6 | 4.1 | 5.2 | 2.4 | 1.4, 1.9 |

Runs were too dear to time each step alone, so only 6 was. The rest of the gains are read from traces.

1. **The second round is for those who were asked too early.** A fellow in doubt says how long ago it lost its disk. In *short* 137 were asked again, and not all 450. Before, 79 of that round's questions waited 4.5 s, since the burst had lengthened the round trip by which they were spaced.
2. **An answer names its ledger's heads.** Each who had left had another digest, and was asked for its ledger in turn.
3. **48 questions at a time,** where 16 in a round trip had used a third of the link: 3.0 s for the first round.
4. **That window follows the answers.** At any sign of a queue it had fallen to three, which cost the wiped node 3 s in *short*, and both nodes most of their time in *mid*.
5. **The ledger is fetched once.** Pages that begin at an update which the asker holds were not shared, so a second member began again. A joiner whom the disk did not know was asked beside them. **This gained nothing by itself.**
6. **A listener names its heads too.** Our wrong guess was that its link was full of what it fetched. It was full of what it *sent*: every member who greeted it asked for its ledger, and it knew none of their landmarks, so it sent each all of it.
   Those who are out are told `Busy` for the first seconds.

What is left:

- A plain restart 400 epochs behind is at its target only on some runs. A page of 64 KB takes 0.45 s, and over 1 s if its server's own burst sets off that server's brake.
- In a group of up to 37 a plain restart hears everyone, so it waits for the unluckiest exchange. With 30 members and 5% loss one of two took 2.05 s.
- On real processes, one returner of three wrote only at the listening's limit of 20 s, with two members off. We guessed that its backlog kept it from giving them up, and had the backlog wait. But 36 simulated seeds showed no such delay either way, so that was not kept.
- On 256 kbit/s a member refuses its user's message as `busy` while it sends a page of a ledger.

## Many who are wiped together

Seed 771000162 now holds. Seed 771000353 does not: 17 nodes in four groups share 1 Mbit/s, at 800 µs a datagram and 10% loss. Hellos in doubt are 30% of the air, acks 20%, and knocks up to 29%.

| tried | the last start settles after | the median return |
|---|--:|--:|
| as it is | 54 s | 58 s |
| four times as long before a question is repeated | 30 s | 62 s |
| nobody is sought through other members | 55 s | 57 s |

Neither was kept.

## A stranger's pages

A start waited up to ten minutes for anyone's ledger, in case it was a witness whom the disk does not name. Such a witness can show a member's update that the disk lacks, and a stranger can't, unless it is true.
So only that earns the long wait, and the first page from someone without a seat is short, so that it shows soon. A stranger can still hold up each start for 20 s.

## Talking before the ledger has come

| option | what follows |
|---|---|
| Go over to a member's summary, and check it by the past afterwards. | A liar's summary can hide removals, change admins and shorten the time to keep, and the way back needs two histories on the disk. Not built. |
| Enter the epoch on a member's word, and seal once the updates have come. | It agrees, and still does not talk. Not built. |
| **Enter and seal on two members' word, and leave the ledger alone.** | Chosen: [an advance](../docs/spec/epochs.md#9-rebase). |

After 2,500 updates at 256 kbit/s the returner is in the epoch 2.5 s after its start, most of which is the first page. Two words are needed since one member who is no admin could otherwise add a reader. That is no quorum: without them the node waits for its ledger, as before.

A first draft let an assent to one head count for any later one. Two removed members could then have followed a true head with a false one. It now counts only if the new head lists nobody known whom the last left out.

A second reading found a leak. If the ledger never came, the user was asked only about those whom the old ledger had listed, and not about someone who had come and gone meanwhile. The head's roster now stays on the disk until its ledger comes, and whoever comes to stand outside it is a question.

It does not reach three other issues, which lack room or a link, and not time.

- **A split of 70,000 updates.** Neither side can take the other's, so no giver holds the returner's heads. To drop that condition would make them agree on an epoch and never on a ledger.
- **A full ledger after a storm.** We had a heavy ledger sign a summary to fold to. That failed: the returner is full at 2,497 of 4,409 updates, which weigh 49 MB there, while all of them weigh 18 MB at the members.
- **A stranded member** knows nobody who could give it a head.

## Bytes for an empty disk

A wiped member of 70 was sent 48 to 57 KB. A list of leaves now names its group once, and a hello leaves out an empty tally. By count that is 1.3 and 3 KB, and 13 seeds of 13 were then under 50 KB.

## Twins behind a trickle

A shelf is searched for twins if the peer lists no fewer messages on it. It now counts as it was when the peer was asked, since a trickle could make each side see the other as behind. That gave
`twins::twins_are_found_at_the_end_of_a_long_shelf_and_behind_a_trickle_of_other_messages` no margin: it was then late on 3 or 4 of 24 other seeds, and later on 1 of 12. Letting only a gain of over 16 messages excuse a search made that 6 of 25, and was dropped.
In the one that was traced, the two readers first spoke after 13 s.

## Marks on leavers' messages

Behind 24,000 messages and 67 removals, four returners each marked over 400 of the guests' messages, which a member who had stayed did not. We feared the new order of fetching. But side by side at 8,000, the old program marked 7 and the new one 3.
It is the remover's lag. That story removes a guest the moment its last message is accepted, and a removal vouches only for what its author had been shown. Whoever stayed had those messages before the removal, and a returner has the removal first.
Run again with 24,000 messages and 67 removals, the four marked 14 to 18. With a second's pause before each removal they marked none.

To let a holder's word outweigh the removal's was not built. A member who has not heard of a removal gives that word for all that a thief writes.
