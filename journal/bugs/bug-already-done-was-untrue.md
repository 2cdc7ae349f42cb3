# A removal was refused as already done, though its person had a seat

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

In a jam, a node that had just started was asked to remove someone. They had been removed and invited again while it was off. After 14 s it called the removal already done, and they stayed.

## Cause

Such a removal waits for the members' ledgers, but only for so long. By then the node had heard of the old removal from one member, and not yet of the invitation from the rest.

## Fix

The limit of time still lets a removal be signed. But one whose person has no seat stays pending until the listening has ended, so that every member has been heard or accounted for, or until the node has found itself all alone.

## Cost

Such a word comes later. After a lost disk it may wait for the user to pass someone over.

## Tests

`missed_removals::a_removal_is_not_called_already_done_before_every_member_has_been_heard`. The run that showed it still jams, and has no untrue word any more, though any change gives it another course.

## Attempts to break it

A second reader had the user invite that person while the removal still waited, as it can for hours. The older removal then ended the new seat. An invitation now closes this node's waiting removals of that person as already done:
`missed_removals::a_removal_that_waits_does_not_undo_its_own_users_later_invitation` fails without that. Someone else's invitation in that time is still undone, since the node can't tell when it was made.
A tester found that this holds across two kills. But a listening node said *already done* at once to the removal of someone who was out on its old disk, and to the invitation of someone who stood there. So a waiting removal still undid its user's later invitation while that person was listed.
That has [a file of its own](bug-a-stale-disk-called-an-update-already-done.md).
