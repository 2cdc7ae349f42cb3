# After a heal a backlog crossed a thin pipe dozens of times, and a guest's keys waited for the brake

**Partly fixed.** Lateness. Found by a developer.

## How it showed

In `scenarios/near-pipe.toml`, seed 4102, the heal settled after 27 s. Three guests of small groups waited over ten seconds for their keys. Nothing was lost, and everything was shown.
With [the brake](bug-a-thin-link-stayed-jammed.md), 2 of 9 runs missed the ten seconds. All figures here are simulated.

## Cause

We counted the frames that crossed the pipe, second by second.

1. **Every member became a link.** A member who hears one of the missing leaves that to its gateway for about 3 s. The gateways had found each other within 0.2 s, but said so only after two more echoes, or a survey, and
   the brake held both back: for 3 s on one side and 10 s on the other. Hellos across the pipe then went from 20 to 150 a second, and each push crossed once for each link. One missing guest did the same, with fifteen links.
2. **Those links all fetched the backlog,** after the same fixed wait: 72 answers of 610 KB in all.
3. **A request for keys was a bet** once one datagram had been lost, and waited up to 5 s for the brake.
4. **Requests were repeated in vain.** One whose answer stood in the queue was made again after 0.2 s, and answered in full again. A guest asked again and again for the key of an epoch that did not list it.

## Fix

1. In a large group a gateway says within a round trip of its first sign that another place is back (`Overlay::on_sign`).
2. The members of a large place take turns, by lot, to fetch messages from another (`turn_abroad` in `group/exchange/fetch.rs`). What the first brings across goes round to the rest.
3. A request for keys, or its answer, is no bet.
4. Where air is short, a peer who has not answered is not asked the same again for 1.5 s. Nobody asks twice for an epoch that does not list it. A query for a receipt replaces one that is still queued.

## What is left

`scenarios/jams/small-pipe.toml` adds 24 guests to six small groups within five seconds, across half the pipe. Nothing there crosses twice without need, and the pipe is simply full: with acks and handshakes those groups
offer it 490 kB in the time in which it carries 500, and 150 kB of that is hellos. It was late on 7 of seeds 1 to 8, where it had been on 12 of seeds 11 to 26.

These gained nothing, on six to ten seeds each: no brake at all; none on any frame about keys; a longer wait for answers in a jam; asking a member only once a second while listening; no rounds across a jam while keys change; and fetching the leaves along with a merged ledger.
**To try next.** Fewer hellos for each join. A member also fetches the same places again each time that its own keys change.

## Cost

A message that no bridge may read takes up to 20 s longer to reach a large place. Where air is short, a request that a peer has dropped is repeated up to 1.5 s later. No format changes.

## Tests

Each of these fails with its fix taken out: `overlay::tests::a_gateway_says_at_its_first_sign_that_another_place_is_back`, `net::tests::jams::a_fetch_of_keys_that_was_lost_does_not_wait_for_the_brake` and
`heals::a_guest_asks_only_once_for_an_epoch_that_does_not_list_it`. `asker::tests::a_request_is_not_repeated_while_its_answer_may_be_in_a_queue` holds the wait. The turns and the queries have no test of their own.

Seed 4102 now settles in 4.3 s, with a p99 of 0.3 s in place of 21. On seeds 22001 to 22005, which nothing was tuned on, near-pipe kept every promise, and settled in 2.8 to 5.3 s, with a p99 of 0.2 to 2.0 s.

Still open: `jams::known_issue_members_agree_in_ten_seconds_while_a_backlog_crosses_a_thin_pipe` runs small-pipe.

## Attempts to break it

The wait of 1.5 s at first held on any network, and two attack tests failed, in which a peer leaves requests unanswered. It now holds only where air is short.
