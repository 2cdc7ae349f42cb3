# An admin who was unmade is back after a split

**Fixed.** P7. Security. Found by an outside test of the phones and the app.

## How it showed

One side of a split unmade an admin, and the other made one more. The later list won whole, and the unmade admin removed the one who had unmade her.

## Cause

`Setting::Admins` is one value, whose last writer wins.

## Fix

`ledger/appointments.rs` notes what each list changed of the one before it. An admin's node signs a list with what the winner missed. Until then the unmade admin's own node refuses her, and her word counts for nothing that takes an admin.

To merge the lists in the ledger itself would change what stored summaries hash.

## Cost

One more update after such a heal. Only an admin senior to her can sign it, and she is listed until then. If none is in reach before the ledger is folded past the split, the unmaking is forgotten.
An opening of the group and a list that were made at once still go by the later.

## Tests

`admins::choices_of_admins_on_two_sides_of_a_split_both_hold`, `admins::an_admin_who_was_unmade_removes_nobody_while_no_senior_one_is_there_to_say_it_again`.

## What the fix broke

Both were found by an outside test of it, and are fixed.

J1. Security. Admins from before an opening of the group were made admins again at the next choice, since an empty list noted nothing. Any list now ends the makings that it has seen.
The test is `admins::an_admin_from_before_the_group_was_opened_is_none_when_it_is_closed_again`.

J8. Hang. An unmade admin who was the only one left was refused like everyone else. The last one now stays one. The test is `admins::an_unmade_admin_who_is_the_only_one_left_can_still_remove`.
