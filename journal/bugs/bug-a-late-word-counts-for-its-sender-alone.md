# What was written just after a removal counts for its sender alone

**Partly fixed.** S11. Wrong answer. Found by `present_swarm::`, on 5 of the 600 seeds from 60 on, such as 114.

## How it shows

Someone places or withdraws a marker before they have heard of their removal, which all the others have applied. It is marked, and counts for none of those. Once they are invited again their own map differs.
On seed 328 their node also sent word of that end, which took the marker off every map.

## Cause

A node never marks its own messages.

## Fix

A node sends no word of an end of its own that its removal had not seen.

**Still open.** It can't tell by itself whether some member had the message in time, and then it counts for all. It would have to ask them, and to undo what it has heeded. That was not tried.

## Tests

`present::a_returner_sends_no_word_of_what_it_wrote_after_its_removal`. What is left: `present::known_issue_what_counts_for_no_member_does_not_count_for_its_sender_who_is_back`.
