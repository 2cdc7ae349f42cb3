# Vouching: whose word counts for an update

An outside check of 94afb9c found four open doors in the ledger, and two wrong answers.

| fault | cause |
|---|---|
| A removed thief put 99 of 100 members out, through someone who joined an hour later. | A member took everything from any member, and a joiner had taken everything from anyone. |
| A key that never had a seat removed everyone. | Only joins were checked against their authors' seats. |
| With 1,025 heads a removal was forgotten at a restart. | The digest covered 1,024, and nothing was written while it was unchanged. |
| 2 MB of updates took 1.8 GB. | Each removal kept the set of all joins that it had seen. Each offer also copied the ledger and worked out every seat again. |
| A ring of removals left a live node out (seed 20009914). | It went by a removal that its author had given up, and that no member would take. |
| A settled removal fell, and only its starter and holders knew. | Nothing carried word of an update that no member holds. |

[The protocol](../docs/spec/ledger.md#4-the-ledger) has the rules. Each attack in `attacks/ledger.rs` was seen to fail on the commit before, or with its rule taken out.

## An update counts by its own past

To work out the seats of each update's past is quadratic. But a seat that is live now was live in every past, so only updates under a seat that has since ended need it.
The limit of 500 does not have that property, so it plays no part here: someone who was invited into a full group can write an update that counts, if a member carries it.

## A later joiner's word

**Not chosen: count a disputed update only if a witness has countersigned it.** Seats would then follow from the set alone, and offers would need no trust. But it changes how every
split ends, and [fails when each side's last signer is removed](ledger.md#ledgers-that-never-met). We did not build it. So which of two rival removals a group takes still depends on who hears first.

**Chosen:** nobody vouches for what was done under a seat that had ended before their join. One exception is the joiner's own earlier seat, since whoever invites a key again trusts it.
Two rivals who invite each other back need that to become one group.

The rule is short. Its price is that an honest member can now hold what nobody will take from it, and that took four more rules.

| what happened | found by | rule |
|---|---|---|
| A thief greets a joiner first, with the real ledger and one removal more. The joiner keeps it, and all that it signs is refused. | reasoning | On coming to a seat, drop what can't be vouched for. |
| An earlier member hands a joiner such an update honestly, and dies. | reasoning | The earlier member countersigns, in small groups. In a large one hundreds would at once. |
| The same, and the earlier member is removed. The joiner and its guest stayed apart for good, and those who were out changed ledgers ten times a second. | seed 31030557 | After 3 s the joiner gives way. |
| A node with a seat on each side held out for its longer ledger, which the other side could no longer take from it. | seed 31024014 | It holds out only if they would. |

**Wrong guess:** after 20,000 seeds without one, we wrote that the third case did not come up. The next 24,000 had it. Our first cure then left the joiner's guest behind, whose own join followed the dropped update.

**What got worse.** If two sides have removed each other and one has invited someone who is on the other, that person used to carry the news across, and one side fell. That is exactly the thief's
attack, so now both sides stay, list that person, and report a schism. The verdict calls that a wrong roster (seed 31013731). A thief can keep a newcomer out in the same way. We took this for rare, and [it is how long splits end](#long-splits).

## Long splits

The rule broke the four-hour split on all three seeds that we ran. In that time each side of a small group removes everyone who was there before, and invites people who are on the other side.
So every member is a later joiner, nobody's word counts on both sides, and each listed the other's people for ever. The swarm's splits are too short to show that often.

**Not chosen: a narrower rule.** What one side sees is just what a thief can make with one stolen key and any number of new ones: a branch by removed keys and their guests, offered by someone who was invited afterwards.
A rule by which it yields to that is the attack again. So these histories can't converge, and the schism is made clean instead.

**Not chosen: the person leaves the side that they are not on.** They would have to sign an update on top of what may be a thief's branch, and it would need a way to travel apart from their ledger.

**Chosen:** a member removes a peer whose own ledger shows it to be with the other side, once neither can move the other. That is an ordinary update, so the rules of vouching are as they were.
The price is a removal that nobody asked for, which stands even if a member of both sides turns up a minute later. The wait can't be much longer, since a group has ten seconds to agree.

**A second fault** showed in one seed of 400 (104). A node with a seat on each side held out for the longer ledger only if it could draw the peer itself. Where it could not and another member could, it was drawn to and fro without end.
It now holds out if any member of both can.

We drew seeds for `both-sides-list-the-others-people.toml`, which has a hundred updates in a split of 54 s.

| code | seeds | failed | ended in a clean schism |
|---|---|---|---|
| before | 400 | 131 | 24 |
| with the removal | 400 | 1, the second fault | 158 |
| and holding out | 430 | 1 (403: two who were out were late to take their seats, which we did not trace) | 170 |

## The ring

A node that is out and hears nobody of its own side now also goes over to a ledger that still seats it. Our first version did so whenever that side would refuse its removal. The model showed a removed member
gaining by that, and a test showed a removal undone by a mere split. Now nobody who stands in the node's own ledger may have signed anything that backs the removal.

## Word of a fallen removal

We thought of having each member report the removals in ledgers that it refuses. But those who are out drop such a removal as soon as they hear, so it is a race whether anyone sees it. They now keep it, and offer it
until the ledger has a `Recall`. No node can tell a settled removal from a thief's, so the group is told of both, within a bound.

## Costs

| cost | was | is |
|---|---|---|
| What a removal had seen | a set of IDs for each | a count, and a bit for each join only if it missed one |
| Seats, and the name | from all updates, at each change | each update's effect, once |
| Telling the client and the disk | a copy of the ledger, at each offer | what is new, and those who stand |
| Dropping updates | one row written again for each | once, and a row for each profile |
| Walks into an update's past | not counted | counted into its weight, so the ledger's bound and its author's ration cover them |
| Rebuilding a ledger, for one that is refused or at a node that is out | at each offer | rationed |
| A request for updates | up to 32,000 heads | 1,024, and a bookmark |
| The app's notice of many joins | written again for each, without end | at most 500 people |

The test's 3,500 updates took 73 MB of heap, and now take under 20 with the whole mesh. Whether one update leads up to another can't be answered in constant time and linear space for any graph, as far as we know.
Bitsets of each past would have been quadratic in memory, so we meter the walks. The steps' cost in time is an estimate, and has not been measured.

## Pages

Taking each page as it comes is unsafe and can stall: a joiner believes someone whom a later page removes, and a page that only a later one vouches for is asked for again for ever. So pages wait for the last.
Our first version kept each peer's pages apart, and a latecomer that changed peers began again, and missed its ten seconds on a 4 MB ledger. They now share. A fetch that is cut by a restart still begins again.

## The swarm

Small seeds, each run once. The last change, for the joiner's guest, came after all three rows, and was tried only on five of the seeds named here.

| seeds | code | failed | in the ledger | the rest |
|---|---|---|---|---|
| 31000000..31020000 | the first rule, and dropping at a new seat | 4 | 1 schism that lists someone (31013731) | 3 messages never sent |
| 31020000..31044000 | and recalls, and countersigning | 12 | 31024014 and 31030557, as above. 31033673 was a wrong roster, which we did not trace, and which passes now | 7 never sent, 1 out of order, 1 late |
| 31050000..31066000 | and giving way | 6 | 1 schism that lists someone (31050034) | 4 never sent, 1 sealed for someone removed |

We read three of those never sent. In each the sender had restarted, and was cut off for good from the rest of its group. In 31060689 nine of twelve nodes were restored
to before a removal, and one of them was cut off, with another that lacked it too, when it sealed. Neither comes of the ledger's rules.
