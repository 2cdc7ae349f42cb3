# The question about a fallen removal lapses, and its starter writes to that person unasked

**Open.** Security.

## How it showed

It was first seen by reading, and then staged. In a split three ways, one side removed someone and invited them again. A minute later a member on the second removed them, and was itself removed by the third, so its removal fell.
Invited back, it was asked about that person. Then it heard from the first side. The question went unanswered and was gone, and the person read what it wrote next.

## Cause

A question is about one seat, and lapses once its person has a later one. A later seat [raises a question of its own](bug-a-removal-missed-a-later-seat.md) only beside a removal that the ledger holds or is just dropping, and this one was dropped before.

## What was tried

No fix yet. Left to try: carry an open question over to a later seat, unless whoever gave that had been told of the fallen removal.

## Cost

None.

## Tests

`missed_removals::known_issue_the_question_about_a_fallen_removal_outlasts_word_of_an_earlier_invitation`, which fails as expected.

## Attempts to break it

None yet.
