# A wiped member waited for a knock that came once in many seconds

**Fixed.** Lateness. Found by the review of cd740aa.

## How it showed

A wiped member whose two colleagues were each in 21 groups was back after 15.9, 5.7, 7.6 and 6.9 s, on links with room to spare.

## Cause

A wiped node knows nobody, and is found by knocks. A node knocked at one peer a second, however many it watched.

## Fix

Each watched peer has its turn within 3 s, unless there is congestion.

A wiped member whose other watcher was gone still had only one lossy link for a chance, and five knocks in a row were lost. A node that watches under three now gives its spare turn to its other peers, at no more air:
`a_node_that_knows_nobody_is_found_by_a_peer_who_does_not_watch_it`. That makes it rarer, and does not rule it out.

That turn goes only to peers with a session, of which a quiet member may have few. So in a group of up to 37 a node now knocks at five members at least, and about five can find each.
Knocking faster on lossy links was tried, and changed nothing: a knock gets no answer, so a quiet node doesn't know that its links are lossy.

## Cost

11 bytes a second for each watched peer, where it was 32 for all together. A lap of 8 s would have kept the old cost for eight peers, but then one lost knock misses the ten seconds.
A member of one small group now spends 53 bytes a second where it spent 32, and no more under congestion. It has up to three more sessions.
Of 300 new seeds of the swarm with up to 36 members (`--from 7310000`), 2 agreed late before and 3 after, and none broke anything else. The slowest, on a thin and very lossy pipe, took 24 s in place of 13.
Of 300 more (`--from 7320000`), 6 failed before, and 7 with this and [faster probes through guides](bug-a-wiped-node-never-found-an-outpost.md), all on thin links. In 2 and in 3 of them a message was still owed after the drain. The third, seed 7320047, came with the knocks, and was not traced.

## Tests

`ten_seconds::a_wiped_member_is_found_by_colleagues_who_are_in_many_groups` is the case that first showed it, and now takes 0.8 to 2.8 s.
`links::watching_costs_a_knock_for_each_peer_in_three_seconds_and_finds_a_node_that_knows_nobody` pins the cost.
`draining::a_wiped_node_is_found_although_four_who_knock_at_it_die` fails with two watchers.
On 200 new seeds of `a-wiped-node-never-finds-an-outpost.toml`, which loses a quarter in bursts, members still disagreed when the run ended at ten seconds in 6 before, and in 2 after. In one of those no knock had got through.

## Attempts to break it

A second reader ran a network that loses a quarter in bursts, with a wipe, on 30 seeds. Four agreed late, after 14 to 23 s, and in the one that was looked at the wiped member had yet to be told of its group. That was not traced.
