# A wiped member waited for a knock that came once in many seconds

**Fixed.** Lateness.

## How it showed

A wiped member whose two colleagues were each in 21 groups was back after 15.9, 5.7, 7.6 and 6.9 s, on links with room to spare.

## Cause

A wiped node knows nobody, and is found by knocks. A node knocked at one peer a second, however many it watched.

## Fix

Each watched peer has its turn within 3 s, unless there is congestion.

A wiped member whose other watcher was gone still had only one lossy link for a chance, and five knocks in a row were lost. A node that watches under three now gives its spare turn to its other peers, at no more air:
`a_node_that_knows_nobody_is_found_by_a_peer_who_does_not_watch_it`. That makes it rarer, and does not rule it out.

## Cost

11 bytes a second for each watched peer, where it was 32 for all together. A lap of 8 s would have kept the old cost for eight peers, but then one lost knock misses the ten seconds.

## Tests

`ten_seconds::a_wiped_member_is_found_by_colleagues_who_are_in_many_groups` is the case that first showed it, and now takes 0.8 to 2.8 s.
`links::watching_costs_a_knock_for_each_peer_in_three_seconds_and_finds_a_node_that_knows_nobody` pins the cost.

## Attempts to break it

A second reader ran a network that loses a quarter in bursts, with a wipe, on 30 seeds. Four agreed late, after 14 to 23 s, and in the one that was looked at the wiped member had yet to be told of its group. That was not traced.
