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
