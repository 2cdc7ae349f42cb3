# Two yeses after a split left a group dead

**Fixed.** K86, M3. Put out. Found by a review of the tests that had been changed.

## How it showed

Two sides had removed each other without cause. Each said yes to the other side, everyone was out, and nobody could add anyone.

## Cause

A `Tap` counts where nobody stands, but was offered only to guests whose joins had been overturned.

## Fix

`Ledger::crossed_out` puts on the waiting list, where nobody stands, those whose removals are all ordinary, by others, and crossed by their authors' own. The app's banner and the command line then offer them, singly. Someone who had left, or was removed before the split, is neither listed nor asked.

## Cost

One tap for each member. Someone whom one side removed in earnest, during the split and without cause, is asked too. The others' messages wait until they have said that they know that person.

## Tests

`cures::two_sides_that_have_removed_each_other_become_one_group_again`, `cures::a_group_where_nobody_stands_is_offered_only_to_those_whom_the_split_put_out`.

## What the fix broke

Both were found by an outside test of it.

M3. Security. Fixed. Someone who was removed in earnest let everyone in, and so moved to the one-tap list of a member who had applied that removal. `is_asked_singly` heeded another's crossed removal only while the seat was `Removed`.
It now heeds every removal that no sound join answers, once anyone has tapped with no seat. In other groups a crossed removal by someone else still does not single out its person. The case is `seats/removed_member_revives_group`.

M4. Wrong answer. Fixed. A tap that named nobody seated only its author, after which `crossed_out` was empty there. Two such taps made two groups of one.
`group let-in` now asks for names there, and the rest wait on while a user has let in only themselves. The test is `cures::someone_who_has_let_in_only_themselves_can_still_let_in_the_rest`, and the case is `seats/plain_let_in_makes_groups_of_one`.
