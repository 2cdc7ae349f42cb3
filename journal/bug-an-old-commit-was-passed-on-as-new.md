# An old commit was passed on as new, and saved messages never reached the other site

**Partly fixed.** Loss. Found by a tester of recent fixes.

## How it showed

The only member between two sites slept. One site chose to keep messages for a minute, wrote, and was cut off. When it had erased that epoch the sleeper woke, with the commit in its socket, and pushed it on.
The other site wrote under it, and its messages were saved. The first site was in reach 2 s later and was never given them: 14 of 18, in 6 runs of 6 on real processes.

## Cause

A node took any epoch for new that it was pushed, [unless it had just woken itself](bug-a-pause-made-a-message-expire-at-once.md). But a commit can lie anywhere on its way.

## Fix

One push proves nothing. An epoch is new if the node made it, or if it descends from a head that was new less than a span ago, and whose span is no longer. Otherwise a writer commits first.

By that alone every member would have to commit for itself after a heal, and in a large group most of those commits would lose. So an epoch is also new if commits of its line have been pushed for 15 s, within one span:
what has lain in a queue comes at once. And a node that has just woken passes on no commit of an epoch that expires.

**What is left.** A way that holds two commits of one line back for longer than messages are kept, and then lets them through 15 s or more apart, still deceives a node. A member can do that on purpose.
No other fix has been tried. Left to try: a writer always commits for itself, at the cost above, or asks the commit's author whether it is new.

## Cost

After a start or a heal, and when the time is first chosen or shortened, each writer commits before it writes, until one does so 15 s after the first. What a node is pushed as it wakes goes on by gossip.

## Tests

`expiry::and_those_of_members_to_whom_a_sleeper_passes_old_commits_on` is the case that showed it. In `epochs/tests.rs`, `commits_that_may_have_lain_in_a_queue_…` and `old_commits_of_a_higher_branch_…` push old commits with no sleeper.
All three failed before. `expiry::members_who_write_in_turn_soon_stop_committing_for_it` bounds the cost.
What is left is `known_issue_nor_are_two_old_commits_that_are_let_through_15_s_apart`, which shows that the node would seal under such an epoch.

## Attempts to break it

On real processes a tester repeated the first case, and held or delayed one site's commits for 140 s, also letting them go in two lots 17 s apart: nothing was lost in 6 runs. Nor was anything in groups of 40 and 100 that wrote through a split and a heal. There messages took up to 7.6 and 9.1 s after the time was chosen or the net healed, where the 40 had taken up to 3.9 s before the fix.
What is left was found by reading, and its test then showed it.
