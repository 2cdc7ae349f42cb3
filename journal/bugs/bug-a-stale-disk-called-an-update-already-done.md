# A node that had just started called a removal or an invitation already done, from a disk that was behind

**Fixed** [later than this was written](bug-wrong-answers-about-members.md). Wrong answer. Found by a tester of recent fixes.

## How it showed

On real processes, someone was invited while a node was off. Just after its start that node refused their removal as already done, and `tidewater lost` did nothing, so they read on.
A restored node did the same with the invitation of someone whom it had since removed. A removal and then an invitation, both just after a start, ended with the person out.

## Cause

[The earlier fix](bug-already-done-was-untrue.md) let an update wait only if it would have changed the disk's own ledger.

## Fix

While a node listens, a removal waits whatever the disk says, and a lost device is to be removed from each such group, even one that it was never known to be in. That device is told nothing.
An invitation of someone who is listed waits too. It is made as soon as their seat turns out to have been ended by this node alone. A later removal by the same user closes it.

**What is left.** If another member has removed that person, or they have left, the API still calls the invitation already done, and they stay out. The app and the command line say that they have left or been removed. The node can't tell whether that removal came before the request or after it, and to invite
them might let a thief back in. A refusal of its own would be true, but [the scenarios' rules](../../scenarios/FORMAT.md) allow no other reason.
To make it anew in the first ten seconds [was tried, and undone](bug-an-invitation-was-for-a-seat-that-had-ended.md). That file shows why no rule for seating them is always right.

## Cost

Such a word comes only when the listening ends. A lost device that is reported just after a start leaves a refused removal in each group that it was not in.

## Tests

`early_updates::a_removal_is_not_called_already_done_from_a_disk_that_is_behind`, and the others in that file.
What is left: `early_updates::known_issue_nor_is_it_if_another_member_has_removed_its_guest_meanwhile`.

## Attempts to break it

A tester gave six series of removals, invitations and reports of a loss just after a start or a restore, on real processes, and the last word held each time. But an invitation that waited undid a leave that came after it, even once another member's removal had been called already done.
What that tester found has [a file of its own](bug-a-waiting-invitation-undid-a-leave.md).
