# A wiped member of a large group, or a roll call, could miss the one relay for over a minute

**Fixed.** Hang. Found by a run of the tests.

## How it showed

In `large-29` of the first swarm, a wiped node had to hear nine members whom only one of 64 others hears. It had not found them after 70 s, and its message was never sent. A roll call across two camps had not crossed after 60 s.
Both had passed until other changes gave them another course.

## Cause

The members who are tried as relays were drawn by lot, and drawn anew whether a probe had gone through them or not.

## Fix

They take turns, and each probe moves the turn on (`Net::next_guides`). A gateway is tried beside them, and no longer in their place.

## Cost

In a large group, a node in doubt sends up to half as many probes again through relays, within the same allowance. No rate was measured on other seeds.

## Tests

`the_promises_hold_in_large_groups_with_chains_stars_outposts_and_bridges` and `roll_calls::a_roll_call_crosses_the_one_link_between_two_camps` both failed before, and are unchanged.

## Attempts to break it

A second reader ran nothing, and saw that a guide can still miss its turn: when several probes go between two draws, or a gateway takes the last place. It then waits for the next lap. Both were real, and are mended: a turn now ends with its first probe, and the gateway takes no place of theirs.
`paths::no_guide_is_passed_over_however_many_probes_go_between_two_draws` fails without that.
