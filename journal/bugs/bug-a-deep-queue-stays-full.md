# A thin link with a queue of seconds stayed full for minutes, though every node braked

**Partly fixed.** Hang. Found by the review of cd740aa.

## How it showed

`scenarios/far-clinic.toml`. [The brake](bug-a-thin-link-stayed-jammed.md) left from 140 to 20,000 readings unshown when the run ended. `short-queues.toml` showed everything, but agreed 40 s after its load.
All figures here are simulated.

## Cause

We listed every datagram that the link was offered, with its kind and the queue that it met.

- **Every wait was shorter than a burst.** One message to five subnets queued for 130 ms. A repeat came after 40 ms, a peer was silent after 150, and a survey called it missing after 170.
  Its late echo then made it a link, which got a copy of its own. So the link went from 40% full to 340% within a second, long before any answer was late enough to be a sign.
- **Each subnet was a place.** Five gateways each greeted, sounded and fetched across the link, and each surveyed again for any other's claim. A silent place was sounded whole, three times over.
- **A move had everyone dial.** All who had a session with the mover did so as soon as they heard, and so did all of its old place, for whom its subnet was a new range of the push.
- **Near peers' echoes paid for the brake's bets,** and eased it.
- In `short-queues` the survey mostly missed the outpost, since trips to the surveyor's own access point made the near ones seem widely spread.

## Fix

None of this waits for a sign. The rules are in [the protocol](../../crates/tidewater-link/README.md#sending).

- `net/subnets.rs`: in a crowd, an answer from another subnet is waited for as long as a thin link takes over a datagram of everyone's, and so is a survey's echo. Tries are counted for the subnet as a whole,
  ever further apart, and only an answer from there gives more. Behind a queue they are paced by its length.
- Subnets that are near each other are one place if another is much further, so one pair of gateways deals across the link. A mover takes the place of its new subnet at once.
- A claim that moves nobody begins no survey. A silent place is judged by twelve. Nobody on a far subnet is dialled until there is something to send.

On seeds 21001 to 21003, which nothing was tuned on, **no reading was left unshown in any run**:

| scenario | runs | kept every promise | agreed after the heal, s | p99, s |
|---|--:|--:|--:|--:|
| far-clinic | 3 | 0 | 10.7, 12.4, and once over 20 | 15 to 27 |
| that, with other delays and queues | 1 | 0 | 17.5 | 13 |
| short-queues | 2 | 0 | 35, 36 | 60 to 73 |
| slow-cell, slow-cell-heals, deep-cell-heals | 9 | 9 | 5.0 to 8.8 | 2.6 to 17 |
| those, with other delays and queues | 6 | 5 | 5.2 to 5.7 | 4 to 26 |

sites, camps, channel and near-pipe kept every promise, in one run each. Nothing was run with more nodes than those have.

**What is left.**

- After far-clinic's heal, 55 groups share the link with the backlog, which most members still fetch for themselves. It stays full for up to a minute, with a queue of 1 to 4 s.
  In the first ten seconds a dozen pairs that are no bridges exchange the same ledger and epochs across it, and so does each guest, who has no map yet.
- Where the queue is short, a full link answers promptly or not at all, so the tries are given back. [Most of that is mended](bug-a-short-queue-passes-for-distance.md), and the table above is from before.
- **A single pair that joins two places of a large group can take minutes to find.** The sweep of another place is slow, since a quick one fills a thin link when that is mended.
- On a bridged mesh the subnets say nothing. With a queue of seconds at slow-cell's access point, the p99 is 25 to 45 s.

## What was tried

One or two runs each, of far-clinic with 15 s to drain. Runs differ tenfold, so few of these prove much.

| change | never shown |
|---|---|
| counting tries for each subnet, with timeouts as they were (at half size) | 4,500 to 7,800; the first burst still filled the queue |
| that, with patience, and five places as before | 4,038; with tries paced by the queue, 790 to 2,532 |
| no places at all on a routed mesh | 8,612 and 12,266. Everyone dials across the link |
| near subnets as one place, but movers left in their old one | 8,968 and 22,459, for the same reason |
| movers following their subnet, but five places | 9,124 and 9,260 |
| both | 15 and 325 |

These left far-clinic's heal where it was, at 9 to 28 s, on three to six seeds each: leaving keys across the link to the bridges for 5 s; leaving a far guest to its own subnet;
putting keys first on every node that meets the queue, with no hellos or sweeps for groups whose keys have not changed; and slower tries behind a queue.
Believing one late peer only up to a second of queue had the link offered twice what it carries after a move. Probing through relays when a subnet's tries are spent had those relays knock at it instead.

Earlier, harsher settings of the brake at best halved what was left, and made `harsh.toml` collapse or a quarter of the small swarm seeds fail.
Telling near peers of a jam was not tried, since one member's word would then slow the whole mesh.

## Cost

No format changes. For a node that knows of over 36 people, a datagram that is lost between subnets is repeated later: by 0.8 s among 330, and by 1.4 s at most. A hello or an opening waits three times that.
A peer there is found down, or missing, some seconds later, and a first message to a subnet waits for a handshake. Each node tries a silent subnet once in up to 5.4 s, so a single pair
that joins a small group across two subnets of a crowd takes longer to find. One member who answers a second late from another subnet is now taken for a jam, until someone else there answers promptly.

## Tests

- `net::tests::subnets`: what all offer a silent subnet is never more than in calm, and falls by half; a burst is not repeated; a deep queue drains; a mover is not dialled.
- `overlay`: `subnets_are_one_place_if_another_is_much_further`, `whoever_moves_to_a_subnet_that_lies_in_one_place_is_there_with_no_survey`, `a_silent_place_behind_a_thin_link_is_judged_by_a_few`,
  `a_gateway_does_not_survey_for_a_claim_that_only_says_who_is_missing`, `a_camp_is_far_though_the_nearer_trips_spread_over_several_access_points`.
- `jams::a_thin_link_with_a_queue_of_seconds_drains` is the first case at half size.
- `jams::one_pair_joins_two_subnets_of_one_place`, `subnets::one_member_who_echoes_late_does_not_keep_hellos_from_the_rest_of_its_subnet`.
- What is left: `jams::known_issue_one_pair_joins_two_places_of_a_large_group`, `jams::known_issue_a_thin_link_with_a_queue_of_seconds_drains_in_ten`, `jams::known_issue_members_agree_in_ten_seconds_once_a_link_that_hundreds_share_is_mended`.

## Attempts to break it

A second reader found that `harsh.toml` took its lost acks for a deep queue, became patient with everyone, and missed the ten seconds again: 15.5 s on seed 1, against 8.4 without that rule.

Two more attacks were real, and are mended.

- One echo from a member who had slept for ten minutes kept hellos from its whole subnet, for twice as long. A queue now counts as 10 s at most, and after a single late peer the next try comes within 3 s.
- The tries slowed the sweep between two subnets of one place. Among 120 members, a single pair was not found within 25 s on one seed of three. That sweep needs no tries now, and took 3.1 to 4.1 s on those seeds.

A relay to a subnet whose tries are spent is still found, in 3 to 5 s in place of 2: `subnets::a_relay_to_another_subnet_is_found_though_the_tries_at_it_are_spent`.
On seeds 1 and 2 one pair between two subnets of one place has since failed again, and that test was expected to fail until [the next fix](bug-thousands-jam-a-link-that-each-hardly-uses.md).
