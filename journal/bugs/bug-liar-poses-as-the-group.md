# A liar who lists no real member can pose as the group to a node with no ledger

**No fix is possible.** Security. Found by a developer.

## How it showed

A wiped node is greeted first by someone who knows the group's ID, with a summary of the two of them. It writes, and the liar reads. Someone who is out likewise takes a private branch for the group's word on their update.

## Cause

To an empty disk that is exactly one side of a real schism, in which all others have been removed.

## What was tried

The node could ask for the whole past, back to the founding. Whoever once had a seat can give a true one, on a private branch. It could stop whenever a second ledger turns up. But then anyone with the ID could stop any joiner, and it is of no use while no member is in reach.

The summary needs the group's founding. [A stranger can no longer fetch that](bug-a-stranger-could-fetch-the-ledger.md), so the liar must once have held the ledger.

## Cost

None.

## Tests

`summaries::known_issue_a_wiped_member_does_not_write_to_a_liar_who_lists_no_real_member`, `limits::known_issue_someone_who_is_out_does_not_take_a_removed_members_word_on_their_update`.

## Attempts to break it

A second reader went through the argument, as above, and could not break it.

A third tried to shut out at least a liar who never had a seat, by reading only. A wiped node [now knows that it is one](bug-lost-life-passed-for-a-newcomer.md), and waits for the past of a summary that has formers. But the liar's need have none.
To demand the past of every summary would stop that, and gain nothing: the same liar can found a group of the same name, which the user is shown in just the same way, as a stranger's request.
