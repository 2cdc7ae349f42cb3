# The verdict judges a removal by the one side whose address its starter must know

**Fixed.** Wrong answer, of the checker. Found by the swarm.

## How it showed

Two runs broke `untrue_word`: a removal was called applied, "but that epoch lists the member". In both, the starter was out, and the group ended in a schism.

- Swarm seed 83002137, on 96bd6dd6 built with cheap stand-ins for the cryptography: 1 of 1,105 hard seeds. Node 6 removed node 3. Nodes 1, 7 and 8 ended without node 3, and nodes 3 and 5 with it.
- `formers-owe-each-other.toml`, seed 406, on 5fffcf6e, in a developer's run. Node 24 removed node 36. Nodes 13, 25 and 47 ended without it, and node 36 ended alone.

## Cause

Both words were true of the larger side, which had taken the removal. The verdict judges such a word by the sides in the starter's reach, and its rule on addresses put the larger side out of reach.
In the first run the starter and two of that side had roamed. In the second that side was all later joiners. That left the removed person's own side.

A side that is out of reach only by that rule already makes the word true, but only if no side at all is in reach (`ends_listed`).

The second was seen in the verdict, on the run's history. Of the first only a trace and a report were kept: they show those sides and five pairs waived, and no other way through `ends_listed` gives that alarm.

## Fix

One was tried, and not kept: such a side counted whoever else was in reach. That ended both false alarms, but it also let a lie pass.
The only node that took a removal has itself been removed, has not heard, and has lost the others' addresses. Its old epoch then made *applied* true, though no member on either side of a schism had that removal,
and the starter had been in their reach for ten seconds. A cure may count only a side that has a member.

The cure that was kept counts only the largest side, if it has a member, took the removal, and lacks the person.

## Cost

None.

## Tests

The verdict's `order::a_removal_stays_applied_if_its_starter_and_its_side_have_new_addresses` and `order::a_removal_stays_applied_if_its_starter_has_met_nobody_who_is_left_on_its_side`.
The same story holds while all addresses are known: `order::a_removal_that_the_larger_side_of_a_schism_has_carried_out_is_applied`.
A cure must also pass `order::a_removed_node_whose_address_is_lost_does_not_make_a_removal_true`, which that one failed.

## Attempts to break it

A second reader broke the cure that was tried, with that story.
