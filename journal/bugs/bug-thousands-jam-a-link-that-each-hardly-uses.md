# Thousands kept a thin link full for good, since most of them knew of no crowd

**Partly fixed.** Hang. Found by a check of large networks.

## How it showed

`scenarios/far-clinic.toml` at other sizes. With 1,300 nodes 1,626 readings were never shown. With 2,600, of which 120 are behind 512 kbit/s, 34,649 were, and the members never agreed.
`scenarios/jams/crowded-clinic.toml` does the same with 500 nodes, in two minutes of one core. All figures here are simulated.

## Cause

We listed each datagram that the link was offered, with what its sender believed of that subnet. It was offered 150 to 250% of what it carries, mostly in knocks, hellos and handshakes.

1. **The crowd was whom a node knew of.** Someone in three small groups knows twenty people, so it had no [patience](bug-a-deep-queue-stays-full.md), and counted no tries. In a large organisation that is most nodes.
2. **Tries were counted for each subnet.** From behind the link every subnet is silent, so a node there had 37 times the allowance. Each had a floor of a try in 5 s, and a queue was forgotten before the next try was answered.
3. **After a restart no subnet was far.** If the first answers from home and from abroad were both late, both were taken to be 300 ms away. Some nodes then sent forty datagrams a second.
4. **What agreement needed had the same tries as the rest,** so no slower pace was possible. On a bridged mesh a guest was probed once in half a minute, and was not greeted when it answered.
5. **A partition broke up the map.** Subnets are one place only if another is much further, and that one was missing. So the large place fell into several, and at the heal each dealt across the link.
   A newcomer behind the link was counted to the large place, and all of that dialled it.
6. **Requests for a backlog were repeated** within 50 ms of "busy", and dozens who were no bridges fetched the same ledger and messages across the link.

## Fix

The rules are in [the protocol](../../crates/tidewater-link/README.md#sending), and most of them in `net/subnets.rs`.

1. A queue that stands shows the crowd that it takes to make it.
2. All subnets that are silent or slow share one pace, which falls to a try in 22 s. Knocks and soundings keep to it too.
3. A floor that is only a guess says nothing of distance.
4. Keys have tries of their own (`Try::Keys`), and a mended link is theirs at first. A gateway's sweep for those who may lack new keys passes the brake, and one of them who answers is greeted.
5. While many are missing, a large place stays as it was measured. A newcomer is in the place of its subnet.
6. After "busy" a lead rests for seconds, and across a thin link the bridges go first.

On seeds that nothing was tuned on, **no reading was left unshown in these runs**:

| scenario | runs | kept every promise | agreed after the heal, s | p99, s |
|---|--:|--:|--:|--:|
| far-clinic | 7 | 5 | 6.9 to 11.5, and once over 20 | 6 to 37 |
| that, with other delays and queues | 1 | 0 | 12.8 | 9 |
| that, with 2,600 nodes | 1 | 0 | over 20 | 24 |
| crowded-clinic | 2 | 0 | over 20 | 42, 61 |
| short-queues | 3 | 2 | 7.0, 7.2, 17.8 | 19 to 39 |
| that, with 1,960 nodes | 1 | 0 | 19.3 | 24 |

All of them agreed within 6 s of the end of the load. Four of far-clinic's runs and both of crowded-clinic's were made before the sweep and the greeting of the fourth point.
The three with a slow access point, near-pipe, sites, camps, bridged, channel, rush and storm kept every promise in one run each, and harsh in two of three. Nothing was run on real processes.

**What is left.** The link is still full for a minute after a heal, or after fifty restart behind it, now with datagrams that are mostly needed: two in three are the hellos, handshakes and acks of small groups.
In the far-clinic run that took over 20 s, word of the move had not gone round before the cut, so dozens dealt with the movers across the link.
On seed 1 of crowded-clinic, drafts of this fix still left up to a dozen readings unshown. A node that knows of no crowd is blind until two answers have come, and forgets the queue at a restart.
Taking every node's crowd to be 520 helped there, but would make small groups on two subnets slow. Holding a large group's messages while keys go first gained nothing on short-queues.

## Cost

No format changes. For ten minutes after a queue has stood on the way to another subnet, a message that was lost there can wait 22 s for its next try, and one that no bridge may read 35 s for its turn.
A member behind such a link who has lost its disk is found later, if nobody beside it shares its groups. Of 500 small swarm seeds 7 failed, and one of those, 77000516, was late only with this fix. Two late answers from one member are enough for that: see [the threat model](../../docs/threat-model.md).

## Tests

- `net::tests::subnets`: `a_queue_drains_though_each_who_fills_it_knows_of_only_a_few`, `a_node_behind_a_silent_link_tries_many_subnets_no_more_often_than_one`,
  `a_subnet_is_far_though_the_first_answers_from_it_and_from_home_were_all_late`, `a_thin_link_that_falls_silent_is_tried_ever_more_seldom_but_for_keys`.
- `overlay`: `a_place_does_not_fall_apart_while_the_furthest_are_cut_off`, `so_is_a_newcomer`.
- `jams::hundreds_behind_short_queues_agree_half_a_minute_after_a_heal_and_are_shown_everything` fails without the sweep and the greeting. The sixth point has no test of its own.
- What is left: `jams::known_issue_members_agree_in_ten_seconds_once_a_link_that_hundreds_share_is_mended`.

## Attempts to break it

A tester tried only eight real processes, on two subnets 1.5 s apart and with a cut. In two runs they agreed within a second. No crowd has been run on real processes with this fix.
