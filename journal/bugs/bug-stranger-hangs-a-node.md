# A stranger hung any node for good with 4 KB

**Fixed.** Hang. Found by the review of cd740aa.

## How it showed

The stranger made up a group whose summary had the victim as an admin, and a claim at the greatest depth. The node answered the claim without end, also at every later start.

## Cause

A summary's settings were never checked, and the loop of chores trusted each to take effect.

## Fix

- Each setting must be less deep than its summary, and under its own kind.
- Whatever a node signs unasked passes one ration, in `commands::start`. So no chore can loop, whatever a ledger says.
- A ledger that won't load used to have the whole store set aside. It is now erased alone and fetched anew. The group's messages stay.
- A new fuzz target, `summaries`, makes up summaries and what follows them.

## Cost

After 2,048 unasked updates in one group, a node signs one a second. A group whose ledger won't load is not listed until a member speaks of it.

## Tests

`strangers::a_strangers_summary_does_not_have_a_node_sign_updates_for_ever`, `strangers::a_ledger_that_calls_for_updates_without_end_gets_a_ration_of_them_and_stops_nothing`,
`strangers::a_ledger_that_will_not_load_costs_no_other_group_and_is_fetched_again`, `no_made_up_summary_breaks_a_node`. With the check of settings taken out, the fuzz target stops with "the node goes on writing" within its 300 samples, and that input is in its corpus. With the check, 30,000 random inputs broke nothing. It has not been run under libFuzzer.

Against a real process, the node now answers after the attack and at both later starts, in 22 MB.

## Attempts to break it

A second reader served a past full of false summaries, had it unfolded at ten points and restarted the node after each. It held (`past::a_past_that_is_full_of_false_summaries_breaks_nothing_when_it_is_unfolded`). The fuzz target makes up no past.
