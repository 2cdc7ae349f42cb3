# A pause made a saved message expire at once

**Fixed.** Loss. Found by the review of cd740aa.

## How it showed

A node woke from a long pause and wrote. Its message was saved, and 80 s into its 800 all three readers had erased it. After a longer pause all three threw it away.

## Cause

The node found an old commit in its socket, and took that epoch for new because it was pushed.

## Fix

An epoch is not new if the head before it was entered a span ago or more, by either clock. Nor is one that was pushed in the first 5 s after a sleep.
A parent, or a push, vouches for an epoch only during that epoch's own span.

## Cost

One commit after such a pause. And one by a member who fetches the first epoch with a shorter time, and writes at once.

## Tests

`expiry::a_saved_message_from_a_node_that_was_paused_is_kept_for_its_time` and `expiry::a_message_from_a_node_that_was_paused_for_longer_is_shown` showed it, and pass now.

## Attempts to break it

A second reader broke the first fix, which went only by the head's span, in three ways. Each lost the message at all readers. The commit in the socket turned expiry on, or shortened it; two commits lay there, and the first made the second look new;
or a node that had been cut off fetched the old child of its head from a member who had just started. All are mended: `expiry::a_message_is_shown_from_a_node_that_wakes_to_a_shorter_time_or_to_several_commits`, of which 7 cases in 12 failed before,
and `expiry::a_message_is_shown_from_a_node_that_fetches_the_old_child_of_its_head`.
A tester found that it holds for what the sleeper writes. But the sleeper passed the old commit on, and those who were awake took it for new: in 6 runs of 6 on real processes, messages that they had saved never reached the members who had erased that epoch.
That is [mended](bug-an-old-commit-was-passed-on-as-new.md), by a rule that has taken the place of this one.
