# A wipe forgot the question about a fallen removal

**Partly fixed.** Security. Found by a tester of recent fixes.

## How it showed

A member's removal of someone fell. Invited back, it was asked about that person, and was then wiped. It heard every member, all of whom had been told of the fall. It was not asked again, and that person read its next message.

## Cause

The question was only on its own disk. The others had the `Recall` in their ledgers, and nobody made a question of that.

## Fix

As a doubt ends, each recalled removal that nobody has put right becomes a question, if this node can have dropped it: the recall names it, or it has been out before.

A summary forgets a recall once that seat has ended, though its person may have a later one. So every member also notes on its disk whose removal was recalled, and names such later seats in its answer to the doubter.
To keep them in the summary was not chosen: every node must come to the same summary, wherever its ledger begins, and which removal has seen which recall is lost at one.

**What is left.** A member whose first join was overturned has had only one seat, so nothing shows that it has been out. It is asked only while a recall that names it is in its ledger, and not behind a summary.
No fix has been tried. Left to try: asking every member who loses a disk about each open recall behind a summary, or keeping in the summary whom a recall names.

## Cost

A tap. A withdrawal leaves no trace in the ledger, so the question comes again after a lost disk. A member who has ever been out may be asked about a fallen removal that it never held.
The wiped node gets the question, but no second `removal_fell` event.

## Tests

`missed_removals::the_question_about_a_fallen_removal_outlasts_a_wipe_and_can_be_withdrawn` and the three after it, with a later seat, a summary and both, failed before.
`missed_removals::a_fallen_removal_that_has_been_repeated_is_not_asked_about_after_a_wipe` holds that a repeat ends the asking.
What is left is `missed_removals::known_issue_it_does_so_too_if_a_summary_stands_for_the_recall`. The test before it is the same without a summary, and passes.

## Attempts to break it

A tester wiped the starter on real processes: once, twice, along with its inviter, and passing over the other side. It was asked again each time, and so was a member whose first join had been overturned. No summary was tried.
What is left was found by reading, and its test then showed it.
