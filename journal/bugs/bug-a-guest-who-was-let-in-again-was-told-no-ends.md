# A guest who was let in again was told no ends

**Fixed.** I874. Wrong answer. Found by [the repeat of the checked record](../checked-record.md#the-repeat).

## How it showed

A guest's join was overturned, and a member let them in again. They kept a marker that had been taken off meanwhile, and orders that had been withdrawn.

## Cause

The seat is given again under the same generation, with the tap as its join. `Present::first_seated` gave the depth of that, so the guest passed for a later joiner, who is owed nothing.

## Fix

It takes the least depth of any invitation of that person, and `was_out_since` asks the same list. Folded invitations have a row each, so both outlast a summary.

## Cost

One small row for each invitation that is folded. Those that an earlier release has folded have none, and count as before. Until word of the ends has come, the guest's old markers are not shown as unconfirmed, as a returner's are: that would need a vouching for each tap.

## Tests

`present::a_guest_who_is_let_in_again_hears_of_a_marker_that_was_taken_off`, which was expected to fail, and `a_guest_who_is_let_in_again_learns_all_that_has_ended`.
