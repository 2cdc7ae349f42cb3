# During a schism, nodes removed people whom no person asked them to

**Fixed.** Wrong answer. Found by the check of the promises.

## How it showed

In [the check of the promises](../promise-checks.md#7619206), the profile `schism` broke promise 6 on seeds 302 and 303, and held on 301. After the heal, nodes signed 7 and 11 removals that no client had asked for.
Three stood. The rest ended refused, since their starters lost their seats. In seed 302, one node removed five people in five seconds, and called each removal applied before that.

Neither schism lasted: both groups ended as one. In seed 302, node 32 removed node 0 5.5 s after the heal. That seat, which node 33 had given, was the only one that node 0 had left.

## Cause

The rule that [parted the sides of a schism](../../docs/promises.md#3-convergence): someone who had a seat here, and went by the other side's ledger, was removed after 3 to 6 s. A node can't know then whether the schism will last.

## Fix

The node now only names such a person, by the event `parted` and in the group's view, and the app offers to remove them. Until someone does they keep their seat and are written to, and nothing waits for their head or their leaves.

The removal had also been what told that person of the schism, if only its own join was missing from the other ledger. Now both sides look for the deadlock from either end. A ledger that a whole side goes by is judged once.

The first version of this had two faults of its own, which `churn` showed in 4 of 2,200 seeds. Someone who was out went to and fro between the two ledgers for ever, since each listed a member of the other side: it now
stops after the second time. And a person who was named could go on saying `member`, so a hello now tells them.

## Cost

A tap for each such person, by one member. Until then a side [lists people who are not in its epoch](bug-a-side-lists-people-who-are-not-in-its-epoch.md). The drill makes that tap, which [restarts no ten seconds](../changed-tests.md#a-schism-no-longer-removes-anyone). A new event, and a new field of a group.

## Tests

`camps::a_schism_removes_nobody_whom_no_user_has_named` failed before. `camps::two_sides_that_list_each_others_people_come_to_rest_say_so_and_deliver_what_is_owed` holds what must be so if nobody answers, and `churn` does for random histories.
`camps::someone_who_is_out_is_not_drawn_to_and_fro_between_two_sides_that_list_each_others_people` and the seeds of `churn` in `the_rules_hold_in_schisms_whose_sides_list_each_others_people` fail without the two later fixes.

On real processes, before those two, nobody was removed unasked on seeds 302, 303 and 511 to 513. But only 303 held altogether: three ended in a schism and agreed late, and two broke promise 22.

## Attempts to break it

A second reader broke the stop to the wavering. Someone who was out kept for good to the ledger of a side whose devices were all gone, since they waited for its giver to come round. They now let go once that peer is down,
and `camps::someone_who_is_out_does_not_keep_to_the_ledger_of_a_side_that_is_gone` fails without that. Either side could invite such a person back (`camps::either_side_can_invite_someone_back_who_has_stopped_wavering`).

They also found that the drill's tap had made the verdict laxer, which is [undone](../changed-tests.md#a-schism-no-longer-removes-anyone).
