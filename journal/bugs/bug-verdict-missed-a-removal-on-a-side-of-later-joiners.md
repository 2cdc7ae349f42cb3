# The verdict missed a removal on a side that had only later joiners left

**Fixed.** Wrong answer, of the checker. Found by a developer, in a regression scenario.

## How it showed

With changes to the network, `formers-owe-each-other.toml` broke `untrue_word`: a removal was called applied "in an epoch that lists the member".

## Cause

The word was true. Its starter had committed the removal, and was removed a minute later. The split ended in a schism, and the starter went by its own side, whose epoch descended from that commit and lacked the person.
The verdict believes the smaller side only if one of its nodes has reported that removal. All seven had joined since, and a joiner reports nothing of what came before.

## Fix

It will also do if a node that had reported the removal, and not taken that back, committed the very epoch of that side's branch which drops the person.

## Cost

None.

## Tests

The verdict's `order::a_side_of_later_joiners_has_a_removal_only_if_one_who_took_it_dropped_its_person_there`. The history that first showed it now passes.

## Attempts to break it

A second reader wrote two lies. One whose author had dropped the removal before that commit was caught. One whose author had been wiped in between, and dropped the person by a removal of its own, passed.
The author's disk must now still have the removal (`order::nor_has_it_if_that_one_had_dropped_the_removal_or_lost_it_with_its_disk`).
