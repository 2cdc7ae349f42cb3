# A wipe forgot the question about a fallen removal

**Fixed.** Security. Found by a tester of recent fixes.

## How it showed

A member's removal of someone fell. Invited back, it was asked about that person, and was then wiped. It heard every member, all of whom had been told of the fall. It was not asked again, and that person read its next message.

## Cause

The question was only on its own disk. The others had the `Recall` in their ledgers, and nobody made a question of that.

## Fix

As a doubt ends, each recalled removal that nobody has put right becomes a question.
At first that was only if the recall named this node, or its seat was not its first. But a member whose first join was overturned has had one seat, and may have held anyone's removal. So may one whose own removal fell.
No ledger shows either, so everyone who has lost a disk is asked.

A summary forgets a recall once that seat has ended, though its person may have a later one. So every member also notes on its disk whose removal was recalled, and names such later seats in its answer to the doubter.
To keep them in the summary was not chosen: every node must come to the same summary, wherever its ledger begins, and which removal has seen which recall is lost at one.

## Cost

A tap. A withdrawal leaves no trace in the ledger, so the question comes again after a lost disk. A member may be asked about a fallen removal that it never held.
The wiped node gets the question, but no second `removal_fell` event.

## Tests

`missed_removals::the_question_about_a_fallen_removal_outlasts_a_wipe_and_can_be_withdrawn` and the three after it, with a later seat, a summary and both, failed before.
`missed_removals::a_fallen_removal_that_has_been_repeated_is_not_asked_about_after_a_wipe` holds that a repeat ends the asking.
`missed_removals::the_question_outlasts_a_wipe_if_a_summary_stands_for_the_recall` and the two after it have a member whose first join was overturned, and failed until everyone was asked.

## Attempts to break it

A tester wiped the starter on real processes: once, twice, along with its inviter, and passing over the other side. It was asked again each time, and so was a member whose first join had been overturned. No summary was tried.
The case with a summary was found by reading. Nobody else has tried to break its fix yet.
With it, scenarios that are built around one lost disk broke no promise on 6,000 small new seeds and 200 large.
