# The question about a fallen removal lapsed, and its starter wrote to that person unasked

**Fixed.** Security. Found by a developer.

## How it showed

It was first seen by reading, and then staged. In a split three ways, one side removed someone and invited them again. A minute later a member on the second removed them, and was itself removed by the third, so its removal fell.
Invited back, it was asked about that person. Then it heard from the first side. The question went unanswered and was gone, and the person read what it wrote next.

## Cause

A question was about one seat, and lapsed once its person had a later one. A later seat [raises a question of its own](bug-a-removal-missed-a-later-seat.md) only beside a removal that the ledger holds or is just dropping, and this one was dropped before.

## Fix

The node notes whose removal its ledger lacks, and asks about any seat that such a person has, however late. That ends when its user withdraws, removes or invites them, when the removal arrives after all, or when another member
repeats it who had been told that it fell. The ledger then shows again whether an invitation has seen it.

It also covers a person who was out by someone else's removal when this one fell, so that there was nothing to ask about at first.

## Cost

In that last case nothing shows whether an invitation is the later, so the node asks once even about one that is made weeks after. One more map on the disk.

## Tests

`missed_removals::the_question_about_a_fallen_removal_outlasts_word_of_an_earlier_invitation` is the case that showed it, and failed before. The two tests after `fallen` in that file hold the other case, and that a repeat ends the asking.

## Attempts to break it

A second reader broke it. A node had dropped two removals of one person, its own and another's. The other came back, with an invitation that had seen only that one. The asking ended, and the person read what the node wrote next.
Now it ends only when every dropped removal of them is back, or has been repeated by someone who was told of that very one. `missed_removals::one_fallen_removal_that_comes_back_does_not_answer_for_another` failed before.
A node keeps only the last 64 that it has dropped, so from then on only its own user ends the asking, which costs a tap.

The repeat of another's fallen removal did not break it (`missed_removals::the_repeat_of_one_fallen_removal_does_not_answer_for_another`). Nobody has tried to break the mended rule.
A tester found that the question outlasts a kill, and a restore from before or after the fall. It did not outlast a wipe: the starter was not asked again, though every member in reach had been told of the fall, and that person read its next message. That is [mended](bug-a-wipe-forgot-the-question-about-a-fallen-removal.md).
