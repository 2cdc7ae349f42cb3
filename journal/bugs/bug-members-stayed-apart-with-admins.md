# With admins, members stayed in different epochs for good, and all said "member"

**Fixed.** Wrong answer. Found by the review of cd740aa.

## How it showed

A member invited a guest just before it heard that admins had been chosen, and the guest made any update. The others refused the join, and the inviter never gave it up. It was in 10 of 1,000 seeds of `churn --admins`.

In 8 of 2,000 more, such a guest said `member` or `schism` for good, and listed people who were elsewhere.

## Cause

A member gave way only if it guessed that it had overstepped, and took an update for safe once anyone had built on it, even the guest whom the group refuses. A guest with two joins went on speaking under the refused one.

And a guest learned of its refusal only if its own ledger had admins who could say so. The refused updates can unmake those.

## Fix

In a group that has ever chosen admins, a member always compares ledgers with one who lags, and looks there for another join to speak under. If that ledger would not seat it, its standing becomes `refused`.
Without admins a join can be refused too, if it follows an update that nobody will take. So in any group a node looks in that way at a member who goes on not listing it.
The refusal ends when that member lists it, or is out of reach while another does.

A schism in a group with admins has [a file of its own](bug-a-side-without-its-admins-lists-the-other.md).

## Cost

In such a group, a member who has kept to another ledger for 3 s is asked for it once more.

## Tests

`admins::members_agree_after_a_join_beside_the_choice_of_admins_whose_guest_has_made_an_update` and `admins::a_guest_is_told_that_its_join_was_refused_although_what_was_refused_unmakes_the_admins`, and `out::a_guest_is_told_that_its_join_was_refused_if_it_follows_what_nobody_will_take`.

## Attempts to break it

A second reader ran the seeds that were left by the first half of the fix, which led to the second half.

Another broke the second half: a guest whom an admin had since added said `refused` for good, if the member who had refused it was gone. That is mended, and
`admins::a_guest_is_refused_no_more_once_an_admin_has_added_it_although_whoever_refused_it_is_gone` fails without it. Of 4,100 new seeds of `churn --admins`, one ends apart, in a schism whose side has no admin.
