# A wiped node's message waited for minutes, since it could not find a member whom only one other heard

**Fixed.** Hang. Found by a developer, in random scenarios.

## How it showed

Seed 661000761 of the swarm: 21 members, a quarter of all datagrams lost, and three members who hear only one or two others. A wiped node sent nothing for 245 s.
It came with the rule that such a node [hears every member first](bug-lost-disk-sealed-for-the-removed.md).

## Cause

In a small group the node tried one new relay in three seconds, for all whom it sought together, and gave its other probes to a relay that had led to someone else.
One member in 18 was the way, and a probe and its answer both got through there less than one time in three.

## Fix

While there is no congestion, a node in doubt sends each probe through up to twelve members, shared among those whom it can't reach. One member at a time, as large groups had it, was no better than none.

That still gave the right member one try in four seconds, and in about one seed in a hundred all were lost for two minutes. Where links are lossy and there is no congestion, such probes now go three times as often.

## Cost

The probes come out of the same allowance of 400 bytes a second, which a node in doubt now uses up while a dead member has not been passed over. Each who is tried also looks for that member for 2 s.
On lossy links it is up to 1,200 bytes a second.
Under congestion the search is as slow as it was.

## Tests

`draining::a_wiped_node_finds_a_lossy_way_to_a_member_whom_only_one_other_hears` has the seed that first showed it and three more, all of which failed.
On 30 seeds of that network that were not tuned on, a message was still unsent after the drain in 17 before, and in none now. Four of the 30 agree late, as they did before.
`draining::a_wiped_node_tries_its_guides_more_often_where_a_quarter_is_lost` counts the probes, and fails at the usual pace. With a drain of 45 s, on 200 new seeds, a message was still owed in 37 at that pace and in 16 now.

## Attempts to break it

A second reader found nothing, by reading only. Nobody has tried the faster probes.
