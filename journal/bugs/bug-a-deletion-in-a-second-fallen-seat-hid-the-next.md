# A guest who had deleted a group in a second fallen seat left unseen when they were rightly invited

**Fixed** [later than this was written](bug-wrong-answers-about-members.md). Wrong answer. Found by a tester of the core.

## How it showed

In a split, someone who had been removed on the other side invited a guest twice, and removed them twice. The guest deleted the group. After the heal a member invited them, and their node left by itself.

## Cause

A seat is new to a deletion only if its generation is no lower. The fallen seats had used up 0 and 1, and the real one has 0.

## Fix

None is in. To take a lower generation by another join for new would bring a deleted group back whenever a member who is behind shows an earlier seat, which is plain use. The note of a deletion has only the last seat, and so can't tell the two apart.
A cure has to keep every join that the node has had, which changes a stored type. A second invitation has a higher generation, and should be heard.

## Cost

None.

## Tests

`requests::known_issue_an_invitation_is_heard_by_someone_who_deleted_the_group_in_a_second_fallen_seat`

## Attempts to break it

None yet.
