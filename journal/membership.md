# Membership: why do long splits end as two groups?

## The problem

[The ledger](ledger.md) uses one answer for two questions: who is in the group, and whose word counts. So when the two sides of a split have each removed the other's members, each refuses
what the other did. The group ends as two, removals fall, and every sender is asked about each of them, one by one. In a model of four-hour splits with steady churn, 5 of 10 cut off, 71 runs
of 100 ended as two groups, 16 removals fell in each, and users had to answer 23 times.

## The rivals

All figures down to [what is built](#what-is-built) are from that model, in which gossip is instant and all nodes meet. They are not of this code.

| for 5 of 10 | end as two | end empty | the expected roster | removals that fall | a removed thief |
|---|--:|--:|--:|--:|---|
| the rules of 0.1.0 | 71% | | 8% | 16.1 | reads nothing |
| the same seats, with nothing refused | 0 | 99% | 3% | 0 | puts members out |
| strong remove, after p2panda | 0 | 97% | 3% | 0.4 | puts members out |
| seniority | 0 | 0 | 15% | 23.1 | **reads**, if senior |
| the longest branch wins, and the rest is proposed again | 0 | 0 | 24% | 3.9 | **reads** |
| listing apart from trust, where a certificate clears a guest | 0 | 2% | 100% | 0 | **reads**, with a second enrolled device |
| listing apart from trust, with everything taken | 0 | 0 | 99.5% | 0 | **reads**, by the holes below |
| **the same, amended** | 11.6%, until a tap | | after 4.0 taps | | read nothing in 4.8 million states |

In the last two, who is *listed* follows from the set of updates alone, and each node works out who is *cleared*. Nobody seals for someone who is listed and not cleared.

## The holes

A review of the unamended design found these. T is removed, and P is its puppet. The first eight are tests in `attacks::former_keys`, which every step has to pass.

| | the story | what the amended rules do |
|--:|---|---|
| 1 | P confirms a made-up heir, who is listed and asks for old keys. | Listing gives only a place in epochs and gossip. |
| 2 | T taps itself and a newcomer, who adopts that tap as a root of trust. | Nobody adopts roots. |
| 3 | A lost device invites P. Its owner is invited again, and that clears P. | An update is sound only if the answer to its author's removal is in its past. |
| 4 | T signs a true summary that lists P. Whoever begins there clears P. | A summary is a root only while it is a waist. |
| 5 | After the upgrade, everyone who was ever removed waits for a tap. | Old removals are for cause, and such people are on no list. |
| 6 | T shortens the time to keep, and every member adopts it. | An update is taken only if its author is cleared, or a cleared member vouches. |
| 7 | Each new puppet shuts the gate and costs an entry. | The same, and rations go by clearing. |
| 8 | An old, removed puppet still puts members out. | The same, in part. |
| 9 | A hold cancels a tap that it had not seen. | A hold ends no seat. |
| 10 | One device out of a drawer holds everyone else. | It asks its user if it doubts over half. |
| 11 | A newcomer who met T first has its own removals refused for good. | Its user is asked. |

One more amendment would take an offer that two former members had signed in, which gives 3.7% in place of 11.6%. It is left out, since any two former keys could then remove members.

## What is built

| step | | what it gained by itself |
|--:|---|---|
| 1 | `stands` is for the network and `clears` for every right. | Nothing that a user sees. |
| 2 | A removal has a cause, and keeps its person out until an invitation has seen it. | An invitation from the other side of a split no longer brings a removed person back, nor shuts every sender's gate with a question. A joiner at a summary keeps them out too. |
| 3 | A waiting list, one tap for it, and the user's choice of cause. | Overturned guests come back by one member's one answer, where each took a card and a command. |
| 4 to 6 | Listing by the set, clearing by each node, holds, and the new rule for taking updates. They landed as one. | Long splits end as one group, after [a few taps](#what-the-drill-shows). Wavering and carrying are deleted, and crossing over but for [taking a seat back](bugs/bug-wrong-answers-about-members.md). |

Step 2 has a price. Someone who is removed, or leaves, on both sides and is invited again on one is put out at the heal, and what they had waiting is unsent. It takes one more invitation.

`tests/model/amended.rs` is the model. The ledger is compared with it on 3,000 random ledgers, each as three people see it, on 1,500 with summaries, and on 1,500 walks of a thief.
The exhaustive model beside it has only removals for cause.

## Where the code departs from the model

- **A removal for cause still overturns** what it had not seen, as stored removals must. So such removals can still fall, and can still keep two sides apart.
- **A join is sound by its own past alone.** That takes one pass where the model searches, and clears nobody whom the model doubts.
- **A tap beside any removal for cause is stale.** Its user had not seen that removal, and is asked again.
- **A node that is out still drops some updates:** those that a member would neither take nor be asked about, and each at most once. That is how it learns what was refused.
- **Any removal or invitation raises the question about the other side.** When only those of listed people did, removals fell.
- **A held join is called applied** if its starter has kept a seat. If holds cross and nobody stands, someone who is out may tap.
- **A node that comes back among strangers is wary** (`book/wary.rs`). A twin of an attack test found that leak: a thief puts the members out for cause, and its puppet invites them back.
- **The tap of someone who is no admin** stays on their own disk.

A node remembers which ledger it has fetched from each peer, and two sides that stay apart speak every 30 s. That took them from 450 bytes a second and node to under 100. A united group takes 8.

## The formats

Whatever is signed or stored must open in every later release, so step 2 made all the changes at once, and no frame grew.

- **The cause** shares a byte with the flag for a repeat. The two old values mean *unstated*: for cause, and in no need of being seen. So old removals keep their IDs and their meaning.
- **Unanswered removals** take two bits of a former member's record that were always 0. So old summaries keep their hashes.
- **A tap** is a join with a tag of its own, so that step 4 can make it a root of trust without guessing which joins were taps.
- **A hold** got its tag and its fields, and counts since step 5.

A summary is checked against its past, so step 4 could not change what a stored update does to the seats. Its removals, which overturn nobody, took a new cause, `Ordinary`. Step 2's plain removal is now called `Sweeping`.

## What the drill shows

| 300 splits of four hours, in the drill | before steps 4 to 6 | after |
|---|--:|--:|
| end as two groups | 73% | 0, and 5.3% need the tap that takes the other side |
| removals that fall, in a run | 16.3 | 0 |
| taps, in a run | | 3.8 |

Of splits of one hour, 28% need that tap. On real processes, seed 5001 of `schism` is at rest 45 s after the heal, and sends 75 MB where it sent 290.

Steps 2 and 3 are not meant to move the drill's figures, and don't. Of 300 small swarm seeds 8 failed before them, 8 after step 2 and 7 after step 3, all by being late or stuck on bad links, and none by a wrong answer.
The churn example broke no rule in 240 histories.

A removal's ID has changed, and with it which branch wins a tie, so every seeded run takes another course. One of the three seeds of `jams::hundreds_behind_short_queues_are_shown_everything_half_a_minute_after_a_heal`
is now jammed. That test was always near its limit: on six other seeds, two were jammed before and one after.

## Whom a summary clears

Hole 4 stayed open for someone who begins at a puppet's summary. A puppet taps itself, doubts nobody, and signs a true summary. Its guest then trusts it, though the whole past would have said not to.
`tests/outcasts.rs` lets a removed member and two puppets use the app at random, and a puppet read a newcomer's message in 9 of its first 6,000 walks.

| option | |
|---|---|
| Shut a newcomer's gate until it has fetched and judged the whole past | Not built. It would stop a tampered giver too. But a month's past is some 6 MB, and every honest joiner would wait for it |
| Put "someone here rests on a tap" in the summary's hash | Not built. Stored summaries would change, and a giver who lies can make up a whole summary anyway |
| One bit beside each summary | Not built. It could never be cleared, and would spread from any guest who was once doubted |
| **The names of the unfounded, beside each summary** | 9 leaks became 2. It costs an honest group one byte. The past checks the list as it comes |

The price is that a guest of members whom only their own taps clear is asked once too. Honest members after a long split sign the same bytes as puppets, so nothing can spare only them.
A giver could also name honest members, so a node holds nobody while it goes by such a list.

The last two walks had another cause, and no summary. A member whom the thief had put out and invited back was asked about the removal that it had dropped, and repeated it. The new removal had seen the puppet's join,
so it cleared the puppet for everyone else. Now a hold of those strangers comes first. Where a summary hides the line from the thief to a stranger, that one [is held too](readers.md).

## Removals for cause, against the review's rules

The review lists people by the set alone, lets no ledger shrink, and lets a user take any other side. The code departs from all three for a removal for cause, and that stays:

- **It overturns the joins that it had not seen.** That is a hold which needs no turn, so puppets are never listed. Stored removals must do so anyway.
- **Two sides that have removed each other for cause stay two.** The review ends them with a tap. But that tap is a yes to someone whom a member has called a thief, and the thief could ask for it without end.
- **A removal on a side that is put out for cause falls.** It is a thief's word.

What has to hold regardless is that nobody writes unasked to someone whose removal they, or someone whom they have heard, had applied. Two cases broke it, and each sender is now asked in both:
a cleared member's removal in a ledger that is refused, and a cleared member's removal that has fallen.
If the remover is out for cause, whoever held the removal is asked, and the rest are only told. To stop their messages would let any removed thief stop everyone's.

## What is left

- A tampered giver can leave out the names of the unfounded, and withhold the past. That is as strong as making up a summary, which it could do before.
- Summaries that an earlier release has stored have no such names.
- Of 300 splits from seed 6101000, none ended as two, 19 needed the tap that takes the other side, and a split had 3.6 taps. So the new question costs nothing that shows there, but nobody joins after those heals.
  **One failed:** a node was shown a message from the other side, and sealed for someone removed there 90 ms before that ledger came. [It now waits](readers.md#the-wait).
- The outside check on seeds 6101 to 6103, untimed, with up to three runs on two cores: `leave`, `revocation` and `turnover` held on all three.
  `split` broke once, since an applied join went back to wait for a tap, which is mended. `schism` held once, was unusable once, and **broke once:** 16 readings were marked `after_removal` whose sender was doubted, and had never lost a seat. The rules ask for that mark, and promise 25 forbids it.
- After `schism` on 6101, all 25 members had questions to answer one by one. Before the new questions 16 of 25 had.
- Of 300 splits from seed 7401000, none failed, 14 needed the tap that takes the other side, and a split had 3.9 taps.
- After `schism` on 6201, untimed, all 25 members again had questions, about up to 24 people. One answer of each now covers them all. One member's *stay* is not made to count for the others, since nobody adopts another's roots.
  No last word was untrue there, nor on 6202. But 6201, whose nodes ran for 5 s and waited 76 s for cores, took 97 s and 190 MB to come to rest. One node took the removal that overturned its join, and got that seat back, three times.
  By reading, it took the seat from members who had yet to hear. To allow that only once was not tried: it would leave out for good someone whose only witness has gone.
