# Removals that had fallen were told again at each later invitation

**Fixed** [later than this was written](bug-wrong-answers-about-members.md). Wrong answer. Found by a tester of recent fixes.

## How it showed

In a split, a removed member removed someone and invited them again, several times. After the heal all were rightly told once. They were told again each time a member had removed that person and knowingly invited them.

## Cause

Each of those removals names a later seat, and is news once the real seats reach that number.

## Fix

None has been tried. The node that is out goes on offering them, so it is not enough to forget them. A notice too many is the lesser harm here.

## Cost

None.

## Tests

`out::known_issue_several_fallen_removals_of_one_person_are_told_only_once`

## Attempts to break it

None yet.
