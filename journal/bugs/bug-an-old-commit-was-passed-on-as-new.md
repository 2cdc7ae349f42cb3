# An old commit was passed on as new, and saved messages never reached the other site

**Partly fixed.** Loss. Found by a tester of recent fixes.

## How it showed

The only member between two sites slept. One site chose to keep messages for a minute, wrote, and was cut off. When it had erased that epoch the sleeper woke, with the commit in its socket, and pushed it on.
The other site wrote under it, and its messages were saved. The first site was in reach 2 s later and was never given them: 14 of 18, in 6 runs of 6 on real processes.

## Cause

A node took any epoch for new that it was pushed, [unless it had just woken itself](bug-a-pause-made-a-message-expire-at-once.md). But a commit can lie anywhere on its way.

## Fix

No push proves anything. A node knows the age of an epoch that it made, and a descendant is no older. If that does not show its head to be under two spans old, a writer asks the author, under a random number, and counts the answer from when it asked.
With no answer, or too great an age, it commits first.

The first fix took an epoch for new if commits of its line had been pushed for 15 s, or if its parent had been new. Two old commits that were let through 15 s apart deceived it, and so did a line whose commits came ever later. It is gone, with its rule for a node that wakes.

**What is left.** An author can lie, to a writer who has no other way to the group. Only a writer's own commit is proof against that, so it was tried: nobody asks, and each commits.
A hundred simulated members then made 102 commits in a minute and a half of plain talk, not 4. They differed for 27% of the time, and messages took up to 7.5 s, not 0.3. With a short time such a group never comes to rest, which breaks the ten seconds with no liar at all. So it was not kept.

Nor does a second witness help (K4). All that anyone knows of an epoch's age comes from its author, and to a writer whose only way leads through that author, a commit that was held back for an hour and a new one are the same bytes.

## Cost

Two frames, which earlier releases ignore. A round trip for one message in a span at most, or up to 3 s and a commit if the author does not answer. In the run above the first fix made 25 commits, and messages took up to 6.7 s.

## Tests

`expiry::messages_are_shown_from_members_to_whom_a_sleeper_passes_old_commits_on` is the case that showed it. In `epochs/tests.rs`, `commits_that_may_have_lain_in_a_queue_…` and `old_commits_of_a_higher_branch_…` push old commits with no sleeper.
All three failed before the first fix, and `two_old_commits_that_are_let_through_15_s_apart_are_not_sealed_under` after it. `expiry::also_if_those_come_in_two_lots` has whole nodes and an author who does not answer, but passed with the first fix too.
`expiry::nobody_commits_for_it_while_the_heads_author_answers` bounds the cost. What is left is `known_issue_an_old_epoch_is_not_sealed_under_although_its_author_calls_it_new`.

## Attempts to break it

With the first fix, on real processes, a tester repeated the first case, and held or delayed one site's commits for 140 s, also letting them go in two lots 17 s apart: nothing was lost in 6 runs. Nor was anything in groups of 40 and 100 that wrote through a split and a heal. There messages took up to 7.6 and 9.1 s after the time was chosen or the net healed, where the 40 had taken up to 3.9 s before the fix.
Its two holes were found by reading.
With the present fix a tester found that members who only read were told for good that messages wait. That is mended: `expiry::a_member_who_only_reads_is_not_told_that_messages_wait`.
