# Many nodes that are wiped together jam their own network

**Partly fixed.** Lateness. Found by a developer, in random scenarios.

## How it showed

Swarm seeds 771000162 and 771000353 wipe most of a group on a thin network, and ended with a message unsent. No node waits for good there: with a longer drain all is sent, within 67 and 103 s.

## Cause

Each is [in doubt](bug-lost-disk-sealed-for-the-removed.md), so all ask all, and then once more since the others are in doubt too. The hellos wait in the queues that they fill, and a round takes as long as its slowest pair.
Traces showed two faults in those pairs:

- A node that had met a queue of seconds sent only acks long after it had drained (seed 129). Only an answer can show that, and its lane let nothing out to be answered.
  On hard seeds, one new frame in seven found the line held up for over 5 s by the window or the debt of the pace.
- A member was not asked while any frame at all was in line for it, and the question then went behind live messages. In seed 820006374 one was not asked for over 80 s.

## Fix

A lane always lets out a datagram every one to three seconds, and owes its pace no more than seven. Only a hello of the same group holds up a question, and questions and their answers go with the keys.

That mends those pairs, and did not move the mean of 52 hard seeds. All still ask all: 15 of 21 who are restored behind two hubs on 480 kbit/s take up to two minutes (seed 123).
To ask less often, or never twice within six round trips, gained nothing.

## Cost

A node behind a deep queue sends a little more.

## Tests

`net::lane::tests::a_full_window_lets_out_enough_to_find_that_its_queue_has_drained` and `what_was_sent_ahead_of_a_slow_pace_is_paid_for_within_seconds`. The second fault has no test of its own.
What is left: `witnesses::known_issue_many_who_are_wiped_together_on_a_thin_network_are_back_in_time`.

## Attempts to break it

None yet.
