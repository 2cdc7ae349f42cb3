# A crowd's own soundings kept its air full for good

**Partly fixed.** K1, K70. Loss: saved messages were never shown. Found by drawn field networks, and repeated by an outside test on 288 real processes.

## How it showed

Field 8510018 left 20,563 readings unshown, and showed one more in ten quiet minutes. Knocks, echoes and probes were 80% of its air. Field 8510036 left 25,860.

## Cause

Every brake needed a timed answer, and full air gives hardly any. So a jam passed for a split, and all sounded 42 times a second and repeated their openings.
Whoever started or moved meanwhile took the queue for the route, and did not brake at all.

## Fix

`net/ways`: a first trip of over 3.2 s is no route. A node that has just started believes one neighbour's far shorter trip, and so does one that has moved.
[The journal](../network-budget.md) has each rule's gain, the cost, and what failed.

One budget for all tries ended the collapse, but fault tests failed with it at first. It is merged now, with [rules that ask for less behind a queue](../network-budget.md#the-second-attempt).
**Jams that are made of catching up are open,** such as field 61090217.

## Tests

In `collapses`: `a_crowd_that_starts_in_a_jam_does_not_take_it_for_the_route`, `a_crowd_that_has_taken_a_full_queue_for_the_route_takes_that_back`, and `a_crowd_that_takes_a_full_queue_for_a_split_does_not_keep_it_full`.
The rule for a move has none: field 7731056 shows it.
