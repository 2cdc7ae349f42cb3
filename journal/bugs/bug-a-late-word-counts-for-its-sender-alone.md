# What was written just after a removal counts for its sender alone

**Fixed.** S11. Wrong answer. Found by `present_swarm::`, on 5 of the 600 seeds from 60 on, such as 114.

## How it shows

Someone places or withdraws a marker before they have heard of their removal, which all the others have applied. It is marked, and counts for none of those. Once they are invited again their own map differs.
On seed 328 their node also sent word of that end, which took the marker off every map.

## Cause

A node never marks its own messages.

## Fix

A node sends no word of an end of its own that its removal had not seen.

Once it is back it asks members about its pins, markers and ends that the removal had not seen, and undoes those that they have marked.

## What is left

Its client gets no event for that: the map, the brief and fates change unannounced. `marked` is given only for a message that has come from someone else. No fix was built.

## Tests

`present::a_returner_sends_no_word_of_what_it_wrote_after_its_removal`. `present::what_counts_for_no_member_does_not_count_for_its_sender_who_is_back` was the known issue. Two more have a wipe, and a member who had it in time.
The case `seats/returner_is_not_told_that_its_word_fell` shows what is left, and is expected to fail.

## Since then

What was left is fixed by [cuts](../cuts.md). A sender who is back judges its own messages by the cut, and its client gets `marked`. `cuts::a_sender_who_is_back_is_told_that_what_it_wrote_too_late_is_marked`.
